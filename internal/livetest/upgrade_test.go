package livetest

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
)

// The later release keeps a node's standing under a new name, so without the migration it would lose its seat.
const (
	laterTerm = `package term
func init() { standingKey = append(standingKey, '2') }`
	laterStore = `package store
import "github.com/lanternet/lanternet/internal/protocol/kv"
func init() {
	migrations[Version-1] = func(s kv.Store) {
		if standing, ok := s.Get(kv.Key(kv.Self, []byte("standing"))); ok {
			s.Put(kv.Key(kv.Self, []byte("standing2")), standing)
			s.Delete(kv.Key(kv.Self, []byte("standing")))
		}
	}
}`
)

// buildLater builds the program as it might be in a later release, with some wire format.
func (l *live) buildLater(wireVersion int) (program string) {
	dir, replace := l.TempDir(), map[string]string{}
	overlay := func(path, source string) {
		path, err := filepath.Abs(path)
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace)))
		l.check(errors.Join(err, os.WriteFile(replace[path], []byte(source), 0o600)))
	}
	raise := func(path string, version int) {
		source, err := os.ReadFile(path)
		l.check(err)
		overlay(path, regexp.MustCompile(`const Version = \d+`).ReplaceAllString(string(source), fmt.Sprint("const Version = ", version)))
	}
	raise("../wire/wire.go", wireVersion)
	raise("../daemon/store/migrate.go", store.Version+1)
	overlay("../protocol/term/later.go", laterTerm)
	overlay("../daemon/store/later.go", laterStore)
	file, err := json.Marshal(map[string]any{"Replace": replace})
	l.check(errors.Join(err, os.WriteFile(filepath.Join(dir, "overlay.json"), file, 0o600)))
	program = filepath.Join(dir, "lanternet")
	if output, err := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, "../../cmd/lanternet").CombinedOutput(); err != nil {
		l.Fatalf("%v\n%s", err, output)
	}
	return program
}

// install replaces a program under the nodes that run it.
func (l *live) install(program, as string) {
	as = filepath.Join(l.bin, as)
	l.check(errors.Join(os.Link(program, as+".new"), os.Rename(as+".new", as)))
}

// rejectedNothing returns a node's status, and demands that the node has rejected nothing since it started.
func (l *live) rejectedNothing(n localnet.Node) call.Status {
	status := l.awaitStatus(n.API, "answered", func(call.Status) bool { return true })
	if status.Counters.Rejected > 0 {
		l.Errorf("node %d has rejected %d things", n.ID, status.Counters.Rejected)
	}
	return status
}

// upgrade kills some nodes at once, and demands that each comes back to its place with a wire format.
func (l *live) upgrade(version int, nodes ...localnet.Node) {
	var before []call.Status
	for _, n := range nodes {
		before = append(before, l.rejectedNothing(n))
	}
	for _, step := range []func(int) error{l.net.Kill, l.net.Restart} {
		for _, n := range nodes {
			l.check(step(n.ID))
		}
	}
	for i, n := range nodes {
		after := l.awaitStatus(n.API, "came back", func(s call.Status) bool { return s.Ready() && s.Down == 0 })
		if after.Wire != version || after.Node != before[i].Node {
			l.Errorf("node %d has gone from %v to %v, with wire format %d", n.ID, before[i].Node, after.Node, after.Wire)
		}
	}
}

func TestTheNetworkIsUpgradedUnderLoad(t *testing.T) {
	slow.BesideIfRoom(t)
	if localnet.Loopback() == "127.0.0.1" {
		t.Skip("it needs several loopback addresses")
	}
	l := ownNetwork(t)
	second, third, founding := l.buildLater(wire.Version), l.buildLater(wire.Version+1), l.net.NetworkFile()
	l.install(filepath.Join(l.bin, "lanternet"), "first")
	refuses := func(program, dir, want string) {
		output, _ := l.command(program, "node", "--dir", dir, "--network", founding, "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--admin", "off").CombinedOutput()
		l.contains(string(output), want)
	}
	end := l.load()

	// Within a wire format nodes upgrade one by one. For a new format they upgrade together.
	l.install(second, "lanternet")
	for _, n := range l.net.Nodes() {
		l.upgrade(wire.Version, n)
	}
	l.install(third, "lanternet")
	l.upgrade(wire.Version+1, l.net.Nodes()...)
	end()
	for _, n := range l.net.Nodes() {
		l.rejectedNothing(n)
	}

	// The first release can now neither reach a node nor open its store, and says why.
	output, _ := l.command("first", "doctor", "--dir", "late", "--network", founding).CombinedOutput()
	l.contains(string(output), "this program is too old for it, so upgrade: it speaks wire format")
	l.check(l.net.Kill(1))
	refuses("first", string(l.net.Dir(1)), "this program is too old for it, so upgrade: it has disk format")
}
