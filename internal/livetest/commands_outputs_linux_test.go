package livetest

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestWhatCommandsWrite(t *testing.T) {
	t.Parallel()
	network := fourNodesUnderLimit(t, 4096)
	for name, test := range map[string]func(*live){
		"recv acknowledges nothing that its output has lost": recvKeepsWhatItsOutputLoses,
		"a wait is on disk before its command is printed":    waitIsSynced,
		"a refusal holds up no other mail of a resume":       refusalHoldsUpNoOtherMailOfAResume,
		"a stuck message names its recipient":                stuckMessageNamesItsRecipient,
		"a timeout of zero is no limit":                      timeoutOfZeroIsNoLimit,
		"an idle send holds up no other":                     idleSendHoldsUpNoOther,
		"root leaves all to the directory's owner":           rootLeavesAllToTheOwner,
		"stamp goes on past a bad file":                      stampGoesOnPastABadFile,
		"each receipt goes to its own file":                  receiptsGoToTheirOwnFiles,
		"a receipt does not replace its content":             receiptDoesNotReplaceItsContent,
		"content like an envelope has a receipt":             contentLikeAnEnvelopeHasAReceipt,
		"the printed commands work":                          printedCommandsWork,
		"an accepted file has its ID":                        acceptedFileHasItsID,
		"lines that were sent are not called refused":        sentLinesAreNotCalledRefused,
	} {
		t.Run(name, func(t *testing.T) {
			l, cancel := *network, context.CancelFunc(nil)
			l.T, l.dir = t, t.TempDir()
			l.ctx, cancel = context.WithTimeout(t.Context(), patience)
			defer cancel()
			l.lanternet(0, "", "keygen", "anna", "bob")
			test(&l)
		})
	}
}

func recvKeepsWhatItsOutputLoses(l *live) {
	redirected := func(how string) []string { return []string{"sh", "-c", `exec "$@" ` + how, "sh"} }
	l.lanternet(0, "", "send", "bob", "hello", "--deadline", "1ms") // so that --bare prints it to standard error
	for _, how := range []string{">&-", "--json >&-", ">/dev/full", "--bare 2>&-", "--bare 2>/dev/full"} {
		if code, said := l.attempt("", redirected(how), "recv", "bob", "--drain"); code != 1 {
			l.Fatalf("recv %s exited with %d: %s", how, code, said)
		}
	}
	out, _ := l.lanternet(0, "", "recv", "bob", "--drain", "--keep")
	l.contains(out, "hello")
	if code, said := l.attempt("", redirected(">/dev/null"), "recv", "bob", "--drain"); code != 0 || l.letters() != 0 {
		l.Errorf("recv >/dev/null exited with %d, or kept the letter: %s", code, said)
	}
	if code, _ := l.attempt("", redirected(">/dev/full"), "keygen", "bob"); code != 1 {
		l.Errorf("keygen >/dev/full exited with %d", code)
	}
}

// A power cut loses a new directory unless its parent is synced afterwards.
func waitIsSynced(l *live) {
	under := tracingPaths("-s", "4096", "-o", "calls", "-e", "trace=mkdirat,fsync")
	code, said := l.attempt("", under, "send", "bob", "hello", "--await-reply", "--timeout", "3s")
	calls, err := os.ReadFile(filepath.Join(l.dir, "calls"))
	l.check(err)
	made := regexp.MustCompile(`mkdirat\(.*"(.*/answers-.*)"`).FindAllSubmatchIndex(calls, -1)
	if len(made) == 0 {
		l.Fatalf("send noted no wait, and exited with %d: %s", code, said)
	}
	for _, at := range made {
		dir := string(calls[at[2]:at[3]])
		if !strings.Contains(string(calls[at[1]:]), "<"+filepath.Dir(dir)+">") {
			l.Errorf("the name of %s is never synced", dir)
		}
	}
}

// tracingPaths returns a command line for strace. Only root, if just of a user namespace, can read a command's memory.
func tracingPaths(args ...string) []string {
	line := append([]string{"strace", "-f", "-y"}, args...)
	if os.Geteuid() != 0 {
		line = append([]string{"unshare", "-r"}, line...)
	}
	return line
}
