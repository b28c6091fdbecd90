package record

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/lab/slow"
)

func TestSendSaysSavedOnlyOfWhatItSaved(t *testing.T) {
	slow.BesideIfRoom(t)
	f := newFleet(t, 25, realParams())
	to, large := f.identity("bob", "*"), strings.Repeat("x", 60_000)
	f.succeed("send", "bob", "first")
	// The limit stands for a full disk: the state file opens, but cannot grow.
	state := must(filepath.Glob(filepath.Join(f.identityDir("me"), "send-*", "client.db")))[0]
	cmd := f.command("sh", "-c", `exec prlimit --fsize=$(stat -c %s "$0") "$@"`, state, f.program, "send", "bob", large)
	output, _ := cmd.CombinedOutput()
	code := cmd.ProcessState.ExitCode()
	f.say("send ended with %d: %s", code, output)
	f.succeed("send", "--resume")
	got, err := f.peek(to)
	f.check(err)
	if saved := code == 0 || code == 3 || code == 8; saved != slices.Contains(got, large) {
		t.Errorf("send ended with %d and --resume with 0, and the mailbox has %d of the 2 messages", code, len(got))
	}
}

// The client resumes as soon as it is opened, so a message may end while the command still looks for its section.
func TestResumeSaysWhatBecameOfEachMessage(t *testing.T) {
	slow.BesideIfRoom(t)
	f := newFleet(t, 25, realParams())
	to := client.IdentityOf(f.identity("bob", "*"))
	f.succeed("send", "bob", "first")
	me := client.Config{Secret: must(node.ReadKey(filepath.Join(f.identityDir("me"), "identity.key"))), Dir: must(filepath.Glob(filepath.Join(f.identityDir("me"), "send-*")))[0]}
	resumed, silent, pending := 0, 0, filepath.Join(f.dir, "pending")
	for _, text := range numbers(300) {
		c := f.open(me) // It leaves a message pending, which `send --accepted` seldom does: the receipt comes first.
		f.check(must(c.Send(f.Context(), to, []byte(text))).Save())
		f.check(c.Close())
		f.copyDir(me.Dir, pending)
		f.succeed("send", "--resume")
		f.copyDir(pending, me.Dir) // Its receipt now waits at the section, and comes at once.
		code, stdout, stderr := f.lanternet("send", "--resume")
		if strings.Contains(stderr, "going on with") {
			if resumed++; code == 0 && stdout == "" {
				silent++
			}
		}
	}
	if resumed == 0 || silent > 0 {
		t.Errorf("%d of %d runs that resumed a message ended with 0, and printed no outcome", silent, resumed)
	}
}
