// Package sizes keeps the module's types small enough to change.
package sizes

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// maxMethods is enough for a type that owns one job.
const maxMethods = 40

// oversized are the types that have more, and how many. A count may only fall, and no type may be added.
var oversized = map[string]int{
	"chain.Verifier":                        89,
	"chain/chaintest.Builder":               54,
	"client.Client":                         59,
	"cmd/lanternet.app":                     50,
	"internal/daemon/transport.Transport":   42,
	"internal/gateway.Gateway":              44,
	"internal/lab/bench.run":                44,
	"internal/lab/sim.Node":                 91,
	"internal/lab/sim.World":                61,
	"internal/protocol/agreement.Agreement": 62,
	"internal/protocol/atlas.Atlas":         94,
	"internal/protocol/clientcore.Machine":  48,
	"internal/protocol/clientcore.Stream":   72,
	"internal/protocol/clientcore.courier":  43,
	"internal/protocol/clientcore.inbox":    58,
	"internal/protocol/clientcore.reader":   48,
	"internal/protocol/clientcore.section":  44,
	"internal/protocol/inbox.Inbox":         53,
	"internal/protocol/leader.Leaders":      78,
	"internal/protocol/round.Rounds":        87,
	"internal/protocol/space.Accounts":      44,
	"internal/protocol/stream.Ledger":       49,
	"internal/protocol/table.Table":         45,
}

var receiver = regexp.MustCompile(`(?m)^func \((?:\w+ )?\*?(\w+)`)

func TestNoTypeHasTooManyMethods(t *testing.T) {
	root, methods := os.DirFS("../../.."), map[string]int{}
	count := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, file)
		for _, match := range receiver.FindAllSubmatch(source, -1) {
			methods[path.Dir(file)+"."+string(match[1])]++
		}
		return err
	}
	for _, folder := range []string{"address", "chain", "client", "cmd", "internal", "mail", "quorum", "tools"} {
		if err := fs.WalkDir(root, folder, count); err != nil {
			t.Fatal(err)
		}
	}
	if methods["chain.Verifier"] == 0 {
		t.Fatal("no methods were found")
	}
	for name, n := range methods {
		if most := max(maxMethods, oversized[name]); n > most {
			t.Errorf("%s has %d methods, and may have %d: give one of its jobs to a type of its own", name, n, most)
		}
	}
	for name, had := range oversized { // or a type that has shrunk could grow again
		if n := methods[name]; n <= maxMethods {
			t.Errorf("%s has only %d methods now: take it out of oversized", name, n)
		} else if n < had {
			t.Errorf("%s has only %d methods now: lower its count in oversized", name, n)
		}
	}
}
