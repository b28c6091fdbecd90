package record

import (
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/slow"
)

// The sender's disk is put back to an earlier state, as after a restore or the rollback of a virtual machine.
func TestASenderWithAnOldDiskIsToldTheTruth(t *testing.T) {
	slow.BesideIfRoom(t)
	f := newFleet(t, 25, realParams())
	backUp := func(name string) (restore func()) {
		copied := filepath.Join(f.dir, name+".old")
		f.copyDir(f.identityDir(name), copied)
		return func() { f.copyDir(copied, f.identityDir(name)) }
	}
	f.run("a new message with the same text", func(f *fleet) {
		to := f.identity("bank", "*")
		f.identity("a", "*")
		f.succeed("send", "bank", "hello", "--as", "a")
		restore := backUp("a")
		f.succeed("send", "bank", "pay 10", "--as", "a")
		restore()
		code, stdout, stderr := f.lanternet("send", "bank", "pay 10", "--as", "a")
		f.say("send ended with %d: %s%s", code, stdout, stderr)
		var err error
		if code == 0 {
			err = f.compare(to, "hello", "pay 10", "pay 10")
		}
		f.check(err)
	})
	f.run("a new key of the gateway with the same text", func(f *fleet) {
		to := f.identity("shop", "*")
		f.identity("b", "*")
		f.post("b", "order-1", to, "hello")
		restore := backUp("b")
		f.post("b", "order-2", to, "pay 10")
		restore()
		status, answer := f.post("b", "order-3", to, "pay 10")
		f.say("the gateway answered %d: %s", status, answer)
		var err error
		if status == http.StatusOK {
			err = f.compare(to, "hello", "pay 10", "pay 10")
		}
		f.check(err)
	})
	f.run("a message that was accepted before the copy", func(f *fleet) {
		to := f.identity("carol", "*")
		f.identity("c", "*")
		f.succeed("send", "carol", "1", "--as", "c", "--accepted")
		restore := backUp("c")
		f.succeed("send", "carol", "2", "--as", "c")
		time.Sleep(5 * time.Second) // until every member has heard of that receipt
		restore()
		code, stdout, stderr := f.lanternet("send", "--resume", "--as", "c")
		f.say("send --resume ended with %d: %s%s", code, stdout, stderr)
		var err error
		if f.holds(to, "1", "2"); code == 4 {
			err = errors.New("exit code 4 means refused before acceptance, but the message was accepted and delivered")
		}
		f.check(err)
	})
}

// No node is hostile. A round leaves a few members out, and those are the only ones awake when the sender comes back.
// The recipient's section is down meanwhile, and the sender's is restarted before that is back.
func TestAcceptedMailArrivesThoughItsSenderComesBackWithAnOldDisk(t *testing.T) {
	long(t) // Whether a round leaves anyone out depends on chance, and it takes some minutes.
	f := newFleet(t, 50, realParams())
	to, names := f.identity("bob", "1"), []string{"control", "restored"}
	for _, name := range names {
		f.identity(name, "0")
		f.succeed("send", "bob", name+" first", "--as", name)
	}
	f.copyDir(f.identityDir("restored"), filepath.Join(f.dir, "old"))
	senders, _ := f.section(sides[0])
	senders = append(senders, f.peers[0])
	recipients, _ := f.section(sides[1])
	f.kill(recipients...)
	for range 20 { // so that the leader knows its fastest quorum, and asks no others
		f.succeed("send", "control", "warming up", "--as", "control")
	}
	time.Sleep(5 * time.Second) // until every member has heard of those receipts
	f.succeed("send", "bob", "restored accepted", "--as", "restored", "--accepted")
	var holders []*peer
	var awake string
	for p, status := range f.statuses(senders...) {
		if status.Held > 0 {
			holders = append(holders, p)
		} else {
			awake = p.API
		}
	}
	if awake == "" { // the round that accepts it has brought it to those that the first left out
		awake, holders = holders[0].API, holders[1:]
	}
	f.signal(syscall.SIGSTOP, holders...)
	f.copyDir(filepath.Join(f.dir, "old"), f.identityDir("restored"))
	code, _, _ := f.lanternet("send", "bob", "restored other", "--as", "restored", "--timeout", "20s", "--node", awake)
	f.say("%d members held the message and were paused, and the next send ended with %d", len(holders), code)
	f.signal(syscall.SIGCONT, holders...)
	f.succeed("send", "bob", "control accepted", "--as", "control", "--accepted")
	time.Sleep(10 * time.Second)
	f.kill(senders...)
	f.start(slices.Concat(senders, recipients)...)
	f.mustBeReady(f.peers...)
	time.Sleep(3 * deadline)
	got, err := f.peek(to)
	f.check(err)
	for _, name := range names {
		if !slices.Contains(got, name+" accepted") {
			t.Errorf("the accepted message of sender %q has not arrived %v after every node was ready; the mailbox has %q", name, 3*deadline, got)
		}
	}
}
