// Command audit holds the record of a run against the promises in docs/promises.md.
// It exits with 1 if any was broken. Package judge has the record's format and the rules.
package main

import (
	"fmt"
	"os"

	"github.com/lanternet/lanternet/tools/audit/judge"
)

func main() {
	if len(os.Args) < 2 {
		fmt.Fprintln(os.Stderr, "usage: audit RECORD...   (one file from each host of a run, with or without gzip)")
		os.Exit(2)
	}
	events, err := judge.Load(os.Args[1:]...)
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(2)
	}
	verdict := judge.Judge(events)
	fmt.Println(verdict)
	if len(verdict.Broken()) > 0 {
		os.Exit(1)
	}
}
