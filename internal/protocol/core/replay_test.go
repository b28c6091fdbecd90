package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/mail"
)

func TestAPassCannotBeReplayedAfterARestart(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, alice := w.nodes[0], secret("alice")
	s := w.fill(alice, 1)[0]
	reading := call.Read{Pass: mail.NewPass(w.Network, alice, member.Key, w.now)}
	asking := call.Receipt{Stream: s.stream, Number: 1, Pass: mail.NewPass(w.Network, alice, member.Key, w.now.Add(time.Second))}
	refused := func(from int, request call.Request) bool {
		w.calls++
		id := w.calls
		w.turn(member, core.Call{ID: id, Host: host(from), Request: request})
		w.run(time.Second)
		return errors.Is(w.outcome(id), mail.ErrSignature)
	}
	if refused(1, reading) || refused(1, asking) {
		t.Fatal("a new pass is refused")
	}
	w.start(member)
	w.run(5 * time.Second)
	if !refused(2, reading) || !refused(2, asking) {
		t.Error("an eavesdropper can use a pass again")
	}
	if refused(1, asking) {
		t.Error("the sender cannot ask again")
	}
}

// A disk from before a pass was shown looks like one to which it never was. That is a limit: see docs/limits.md.
func TestAPassThatADiskHasForgottenWorksOnceMoreAndOnlyUntilItExpires(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, alice := w.nodes[0], secret("alice")
	w.fill(alice, 1)
	backup, reading := member.store.Clone(), call.Read{Pass: mail.NewPass(w.Network, alice, member.Key, w.now)}
	served := func() bool {
		id := w.call(member, reading)
		w.run(time.Second)
		return has[call.Mail](w, id)
	}
	restore := func() {
		member.store = backup.Clone()
		w.start(member)
		w.run(15 * time.Second)
	}
	if !served() {
		t.Fatal("a new pass is refused")
	}
	restore()
	knownbug.Expect(t, "LM2", "works again", knownbug.If(served(), "after a restore the pass works again"))
	if served() {
		t.Error("after a restore the pass works twice")
	}
	w.run(w.Params.Skew)
	if restore(); served() {
		t.Error("an expired pass works after a restore")
	}
}
