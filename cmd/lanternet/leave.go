package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/internal/daemon/node"
)

const leaveHelp = `Make the node that runs in a directory hand over its seat and exit, for good.
Run this on its machine, as its user or as root. To stop a node for a while, send
its process SIGTERM.

The exit code is 0 only once the node has left, and then its directory may go,
unless it is an anchor: that must also be replaced in the network file.
It is 7 if the node has not left in time. The node then goes on serving, and leaves
as soon as it can. A restart cancels that while a network of one section waits for
a newcomer. Otherwise a restarted node may still lose its seat, and joins again.
It is 6 if the node is not running.`

const anchorHasLeft = "it is an anchor, so keep its directory until `lanternet network revise` has replaced it: " +
	"while too few anchors run, no new client can start and no node can join"

const formerAnchorHasLeft = "it is no longer an anchor: its directory may go once " +
	"`lanternet network stamps` exits with 0"

// leavePoll is how often leave reads the node's answer.
const leavePoll = 50 * time.Millisecond

func (a *app) leaveCommand() *cobra.Command {
	var dir string
	var timeout time.Duration
	cmd := &cobra.Command{
		Use: "leave", Short: "Give up a node's seat for good", Long: leaveHelp, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := a.leave(node.Dir(dir), timeout); err != nil {
				return err
			}
			result := map[string]bool{"left": true}
			advice := anchorAdvice(node.Dir(dir))
			if advice != "" {
				result["anchor"] = true
			}
			return a.print(result, func(w io.Writer) {
				fmt.Fprintln(w, "the node has left the network; if it is started again, it joins again")
				if advice != "" {
					fmt.Fprintln(w, advice)
				}
			})
		},
	}
	dirFlag(cmd, &dir)
	cmd.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "how long to wait for the node to leave")
	return cmd
}

// anchorAdvice says for how long a directory with an anchor's key is needed. It is empty for any other.
func anchorAdvice(dir node.Dir) string {
	if _, err := os.Stat(dir.AnchorFile()); err != nil {
		return ""
	}
	signer, keyErr := node.ReadKey(dir.AnchorFile())
	network, err := dir.Network()
	if keyErr != nil || err != nil || slices.Contains(network.Latest().Signers(), signer.Public()) {
		return anchorHasLeft
	}
	return formerAnchorHasLeft
}

// leave returns nil once a node has left. Meanwhile it shows what keeps the node.
func (a *app) leave(dir node.Dir, timeout time.Duration) error {
	if err := dir.AskToLeave(); err != nil && !errors.Is(err, node.ErrStopped) {
		return fail(exitFailure, err, "run this beside the node, as its user or as root")
	}
	var shown string
	for deadline := time.Now().Add(timeout); ; time.Sleep(leavePoll) {
		state, err := dir.Departure()
		switch {
		case err != nil || state.Left:
			return err
		case !state.Running:
			return fail(exitUnreachable, fmt.Errorf("%w in %s, and none has left from there", node.ErrStopped, dir),
				"a node must run to hand over its seat: start it and try again, or give its --dir")
		case time.Now().After(deadline):
			obstacle := cmp.Or(state.Obstacle, "it has not answered")
			return fail(exitUnhealthy, fmt.Errorf("the node has not left yet: %s", obstacle),
				"keep it running, and it leaves as soon as it can; run this again to wait for that")
		case state.Obstacle != shown && state.Obstacle != "":
			shown = state.Obstacle
			a.progress("%s", shown)
		}
	}
}
