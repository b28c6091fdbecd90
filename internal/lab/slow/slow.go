// Package slow leaves the slow tests out of `go test -short`. They are named in
// slow.txt, which `make slow-tests` measures and writes. A package that has one
// calls [Skip] in its TestMain. [BesideIfRoom] shortens the wait for them.
package slow

import (
	_ "embed" // for the list
	"flag"
	"strings"
	"testing"
)

//go:embed slow.txt
var list string

// Names returns the names of the slow tests, of all packages.
func Names() []string { return strings.Fields(list) }

// Skip adds the slow tests to those that -skip names, if -short is set. Call it before m.Run.
func Skip() {
	flag.Parse()
	if !testing.Short() {
		return
	}
	skip := flag.Lookup("test.skip").Value
	if err := skip.Set(pattern(Names(), skip.String())); err != nil {
		panic(err)
	}
}

// pattern matches the named tests, and whatever the pattern given matches.
func pattern(names []string, given string) string {
	named := "^(" + strings.Join(names, "|") + ")$"
	if given == "" {
		return named
	}
	return named + "|" + given
}
