package record

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestSendSaysSavedOnlyOfWhatItSaved(t *testing.T) {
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
	f := newFleet(t, 25, realParams())
	f.identity("bob", "*")
	f.succeed("send", "bob", "first")
	resumed, silent := 0, 0
	for _, text := range numbers(300) {
		f.succeed("send", "bob", text, "--accepted")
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
