package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/quorum"
)

const confirmHelp = `Send a message's sender this identity's signed word that it has had the message.
The sender can show that to anyone. "lanternet recv" prints this command for each
message that asks for a confirmation and gets none.

To have a sender's messages confirmed as they are read, allow that sender with
"lanternet mailbox --allow".`

// confirmUse names the state of the command.
const confirmUse = "confirm"

type confirmRun struct {
	*home
	as      string
	timeout time.Duration
}

func (a *app) confirmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "confirm SENDER ID", Short: "Sign that one message has been read", Long: confirmHelp,
		Args: cobra.ExactArgs(2), Example: "  lanternet confirm alice 9f2c... --as bob",
	}
	r := &confirmRun{home: a.newHome(cmd)}
	r.nodeFlags(cmd)
	cmd.Flags().StringVar(&r.as, "as", ownName, "`name` of the identity that got the message")
	cmd.Flags().DurationVar(&r.timeout, "timeout", time.Minute, "how long to wait for the receipt, or 0 for no limit")
	cmd.ValidArgsFunction = r.completeName
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := r.mustExist(r.as); err != nil { // a new identity has had nothing
			return err
		}
		from, err := r.resolve(args[0])
		if err != nil {
			return err
		}
		var id quorum.Hash
		if err := id.UnmarshalText([]byte(args[1])); err != nil {
			return fail(exitUsage, fmt.Errorf("that is not a message's ID: %w", err), "it is the id in `recv --json`")
		}
		ctx, stop := interruptible(cmd)
		defer stop()
		if r.timeout > 0 {
			ctx, stop = context.WithTimeout(ctx, r.timeout)
			defer stop()
		}
		return r.run(ctx, from, id)
	}
	return cmd
}

func (r *confirmRun) run(ctx context.Context, from client.Identity, id quorum.Hash) (err error) {
	c, err := r.open(ctx, r.as, confirmUse, client.Config{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if err := r.connect(ctx, c); err != nil {
		return err
	}
	sending, err := c.ConfirmID(ctx, from, id)
	if err == nil {
		_, err = sending.Delivered(ctx)
	}
	if err != nil {
		return fail(exitFailure, fmt.Errorf("the confirmation to %v has no receipt: %w", from, err),
			"run it again; a second confirmation does no harm")
	}
	return r.print(map[string]any{"to": from, "id": id}, func(w io.Writer) {
		fmt.Fprintln(w, "the confirmation is delivered")
	})
}

// confirmAllFlag is for the commands that read.
func confirmAllFlag(cmd *cobra.Command, all *bool) {
	// This spares each sender its rule, and each message a question to the section; no gain was measured. It is off because
	// any stranger then learns when the identity reads, and gets its signature. Turn it on for a service that is open to
	// all. See journal/rules-at-the-reader.md.
	cmd.Flags().BoolVar(all, "confirm-all", false, "confirm to any sender that asks, and not only to allowed ones")
}
