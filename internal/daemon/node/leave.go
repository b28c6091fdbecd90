package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/protocol/core"
)

// LeaveSignal asks a node's process to leave for good. A request to leave uses no socket, so only the node's
// own user and root can make one. The node answers in its directory, where the answer outlasts the process.
const LeaveSignal = rawio.UserSignal

// hasLeft is the last text of the departure file. Each earlier text says what keeps the node.
const hasLeft = "left"

// ErrStopped says that no process has a directory's store open.
var ErrStopped = errors.New("no node is running")

// Departure is how far a node has come on its way out.
type Departure struct {
	Running  bool
	Left     bool   // no section lists the node, and its process has closed the store
	Obstacle string // what keeps the node, once it has been asked to leave
}

func (d Dir) departureFile() string { return filepath.Join(string(d), "departure") }

// AskToLeave signals the process that runs the directory's node.
func (d Dir) AskToLeave() error {
	pid, running, err := store.Holder(d.store())
	switch {
	case err != nil:
		return err
	case !running:
		return fmt.Errorf("%w in %s", ErrStopped, d)
	case pid <= 0:
		return fmt.Errorf("the node of %s runs in another container, or on another machine", d)
	}
	process, err := os.FindProcess(pid)
	if err == nil {
		err = errors.Join(process.Signal(LeaveSignal), process.Release())
	}
	if err != nil {
		return fmt.Errorf("signalling the node's process, %d: %w", pid, err)
	}
	return nil
}

// Departure reads the node's answer. The node's own process must not call it.
func (d Dir) Departure() (Departure, error) {
	_, running, err := store.Holder(d.store()) // first, since a node writes its last answer before it exits
	if err != nil {
		return Departure{}, err
	}
	file, err := os.ReadFile(d.departureFile())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Departure{}, err
	}
	text := strings.TrimSpace(string(file))
	if text == hasLeft {
		return Departure{Running: running, Left: !running}, nil
	}
	return Departure{Running: running, Obstacle: text}, nil
}

// remove deletes a file of the directory durably, if it exists.
func (d Dir) remove(path string) error {
	err := os.Remove(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return rawio.SyncDir(string(d))
}

// answerLeave logs what keeps a leaving node, and saves that for `lanternet leave`.
func (d *driver) answerLeave(effects core.Effects) {
	text := effects.Obstacle
	if effects.Left {
		text = hasLeft
	}
	if text == "" || text == d.departure {
		return
	}
	d.departure = text
	d.file.log.Info("leaving", "state", text)
	save := func() error { return ReplaceFile(d.file.dir.departureFile(), []byte(text+"\n")) }
	if err := d.reserve.Insist(save); err != nil {
		d.file.log.Warn("cannot save the state of the departure", "err", err)
	}
}
