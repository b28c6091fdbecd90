package bench_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/bench"
	"github.com/lanternet/lanternet/internal/lab/workload/workloadtest"
)

// The workload pauses for longer than a key lives, so its last mail meets only keys that were fetched in the background.
func TestLifetimes(t *testing.T) {
	if !*long {
		t.Skip("it takes eleven minutes; run make lifetimes")
	}
	options := bench.Options{Lifetime: 4 * time.Minute, Tickets: true, Dir: t.TempDir(), Verbose: true}
	if r := run(t, workloadtest.Shipped(t, "lifetimes"), options); !r.Pass {
		t.Error(violations(r))
	}
	logs, err := filepath.Glob(filepath.Join(options.Dir, "*", "node.log"))
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range []struct {
		line         string
		times, nodes int
	}{
		{"pruned the archive of keys", 1, 100},
		{"renewing entries of the table", 1, 4},
		{"got a ticket", 1, 10},
		{"got a ticket", 2, 3},
	} {
		nodes := 0
		for _, name := range logs {
			log, err := os.ReadFile(name)
			if err != nil {
				t.Fatal(err)
			}
			if bytes.Count(log, []byte(event.line)) >= event.times {
				nodes++
			}
		}
		if nodes < event.nodes {
			t.Errorf("%d nodes said %q at least %d times, want %d", nodes, event.line, event.times, event.nodes)
		}
	}
}
