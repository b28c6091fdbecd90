package livetest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

func TestANodeUnderNohupStillIgnoresALogout(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a real process")
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	l, host := &live{T: t, bin: build(t), dir: t.TempDir(), ctx: ctx}, localnet.Loopback()
	l.word("network", "init", "ours", "--trial", "--endpoint", host+":7420")
	cmd := l.command("lanternet", "node", "--listen", host+":7420", "--api", host+":7421", "--admin=off", "--router=off")
	nohup, err := exec.LookPath("nohup")
	l.check(err)
	cmd.Path, cmd.Args = nohup, append([]string{nohup}, cmd.Args...)
	l.check(cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	l.awaitStatus(host+":7421", "was ready", func(s call.Status) bool { return s.Stage.Ready() })
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", cmd.Process.Pid))
	l.check(err)
	if !regexp.MustCompile(`SigIgn:\s*\w*[13579bdf]\n`).Match(status) { // SIGHUP is the lowest bit
		t.Errorf("it no longer ignores SIGHUP:\n%s", status)
	}
}
