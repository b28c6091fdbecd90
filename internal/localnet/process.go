package localnet

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

const (
	// stopTimeout is how long a node has to close its store before it is killed.
	stopTimeout = 20 * time.Second
	// orphanTimeout is how long a start waits for the nodes of the last one.
	orphanTimeout = time.Minute
)

type process struct {
	cmd *exec.Cmd
	// leash is the node's standard input. It stops when that closes, which happens even if this process is killed.
	leash  io.Closer
	exited chan struct{}
	err    error
}

func (n *Net) logFile(id int) string { return filepath.Join(string(n.Dir(id)), "node.log") }

// spawn is called with the lock held.
func (n *Net) spawn(member Node) error {
	if n.closed {
		return errors.New("the network has been stopped")
	}
	dir := string(n.Dir(member.ID))
	if err := rawio.MakeDir(dir, 0o700); err != nil {
		return err
	}
	log, err := os.Create(n.logFile(member.ID))
	rawio.Inherit(n.logFile(member.ID))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.config.Program, "node", "--supervised", "--dir", dir, "--network", n.NetworkFile(),
		"--listen", member.Endpoint, "--api", strings.TrimPrefix(member.API, "http://"), "--admin", "off")
	cmd.Stderr, cmd.ExtraFiles = log, []*os.File{n.nodesLock}
	// In a group of its own, it is spared the signals that a shell sends to a whole job, and stops when Close says so.
	cmd.SysProcAttr = rawio.OwnGroup()
	p := &process{cmd: cmd, exited: make(chan struct{})}
	if p.leash, err = cmd.StdinPipe(); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() {
		p.err = cmd.Wait()
		close(p.exited)
	}()
	n.processes[member.ID] = p
	return nil
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) stop() {
	_ = p.leash.Close() // it is closed already if the process has exited
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		p.kill()
	}
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // fails only if it has exited
	<-p.exited
}

func (p *process) leave(ctx context.Context) error {
	if err := p.cmd.Process.Signal(node.LeaveSignal); err != nil {
		return err
	}
	select {
	case <-p.exited:
		return p.err
	case <-ctx.Done():
		return ctx.Err()
	}
}
