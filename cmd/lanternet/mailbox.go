package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/mail"
)

const mailboxHelp = `Show whose mail is waiting for an identity, and deal with it without downloading
it. The identity is "me" by default. All of this holds for all its devices.

A blocked sender is told that the mailbox is full. What it sends before its section
has heard is shown by no reader, and waits here until it is discarded.

An allowed sender gets the confirmations that it asks for. It has room even when a
flood has filled the section, which then refuses unknown senders.

Either rule holds until --reset.

A job that is retried from the dead list counts here as the identity's own mail.`

type mailboxRun struct {
	*home
	block, allow, reset, discard, discardExcept []string
	timeout                                     time.Duration
}

func (a *app) mailboxCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "mailbox [NAME]", Short: "See whose mail is waiting, block senders and discard mail", Long: mailboxHelp, Args: cobra.MaximumNArgs(1),
		Example: "  lanternet mailbox bob\n  lanternet mailbox bob --block lnt1...\n  lanternet mailbox bob --discard-except alice,carol",
	}
	m := &mailboxRun{home: a.newHome(cmd)}
	m.nodeFlags(cmd)
	f := cmd.Flags()
	listFlag(f, &m.block, "block", "discard the mail of these `senders`, and refuse more")
	listFlag(f, &m.allow, "allow", "confirm to these `senders`, and keep room for them in a flood")
	listFlag(f, &m.reset, "reset", "undo --block or --allow for these `senders`")
	listFlag(f, &m.discard, "discard", "drop the waiting mail of these `senders`")
	listFlag(f, &m.discardExcept, "discard-except", "drop the waiting mail of all but these `senders` and the identity itself")
	f.DurationVar(&m.timeout, "timeout", time.Minute, "how long to wait for the section without progress")
	cmd.MarkFlagsMutuallyExclusive("discard", "discard-except")
	cmd.ValidArgsFunction = m.completeName
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, stop := interruptible(cmd)
		defer stop()
		ctx, cancel := patience.WithTimeout(ctx, m.timeout)
		defer cancel()
		return m.run(ctx, append(args, ownName)[0])
	}
	return cmd
}

func (m *mailboxRun) run(ctx context.Context, name string) (err error) {
	if err := m.mustExist(name); err != nil {
		return err
	}
	named := map[string]client.Identity{}
	for _, text := range slices.Concat(m.block, m.allow, m.reset, m.discard, m.discardExcept) {
		if named[text], err = m.resolve(text); err != nil {
			return err
		}
	}
	c, err := m.openMailbox(ctx, name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if err := m.connect(ctx, c); err != nil {
		return err
	}
	switch err := m.change(ctx, c, named); {
	case errors.Is(err, mail.ErrRemoved):
		return fail(exitRefused, mail.ErrRemoved, removedHint)
	case err != nil:
		return fail(exitFailure, err, "run it again")
	}
	box, err := c.Mailbox(ctx)
	if err != nil {
		return err
	}
	return m.show(box)
}

func (m *mailboxRun) change(ctx context.Context, c *client.Client, named map[string]client.Identity) error {
	for i, senders := range [][]string{m.reset, m.allow, m.block} {
		apply := []func(context.Context, client.Identity) error{c.Reset, c.Allow, c.Block}[i]
		for _, sender := range senders {
			if err := apply(ctx, named[sender]); err != nil {
				return err
			}
		}
	}
	if len(m.discard)+len(m.discardExcept) == 0 {
		return nil
	}
	return c.Discard(ctx, func(from client.Identity) bool { return m.discards(from, c.Identity(), named) })
}

// discards reports whether a sender's mail is to go. The owner's goes only by name, since it has all retried jobs.
func (m *mailboxRun) discards(from, owner client.Identity, named map[string]client.Identity) bool {
	isFrom := func(sender string) bool { return named[sender] == from }
	if len(m.discard) > 0 {
		return slices.ContainsFunc(m.discard, isFrom)
	}
	return from != owner && !slices.ContainsFunc(m.discardExcept, isFrom)
}

func (m *mailboxRun) show(box client.Mailbox) error {
	names := m.nameBook()
	return m.print(box, func(w io.Writer) {
		if len(box.Unread) == 0 {
			fmt.Fprintln(w, "no mail is waiting")
		}
		for _, u := range box.Unread {
			fmt.Fprintf(w, "%s: %s, %d KiB\n", names.of(u.From), count(int(u.Messages), "message"), (u.Bytes+1023)>>10)
		}
		for i, senders := range [][]client.Identity{box.Blocked, box.Allowed} {
			for _, id := range senders {
				fmt.Fprintf(w, "%s is %s\n", names.of(id), []string{"blocked", "allowed"}[i])
			}
		}
	})
}
