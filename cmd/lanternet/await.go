package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const awaitHelp = `Go on waiting for the reply to a message, or with --confirm for its recipient's
confirmation, after "lanternet send" has stopped waiting. That prints this command.

An answer is ordinary mail too, and stays until "lanternet recv" reads it.`

// waiting is a wait for the answers to a message that has been delivered.
type waiting struct {
	*home
	display
	as, receiptFile string
	timeout         time.Duration
	from            client.Identity
	id              quorum.Hash
}

func (a *app) awaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "await RECIPIENT ID", Short: "Wait for the reply to a message, or for its confirmation", Long: awaitHelp,
		Args: cobra.ExactArgs(2), Example: "  lanternet await bob 9f2c... --confirm --receipt receipt.json",
	}
	w := &waiting{home: a.newHome(cmd)}
	w.nodeFlags(cmd)
	w.addFlags(cmd)
	f := cmd.Flags()
	f.StringVar(&w.as, "as", ownName, "`name` of the identity that sent the message")
	f.DurationVar(&w.timeout, "timeout", time.Minute, "how long to wait")
	f.StringVar(&w.receiptFile, "receipt", "", "add the confirmation to the message's receipt `file`")
	confirm := f.Bool("confirm", false, "wait for the confirmation, and not for a reply")
	cmd.ValidArgsFunction = w.completeName
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := w.mustExist(w.as); err != nil { // a new identity has sent nothing
			return err
		}
		if w.from, err = w.resolve(args[0]); err != nil {
			return err
		}
		if err := w.id.UnmarshalText([]byte(args[1])); err != nil {
			return fail(exitUsage, fmt.Errorf("that is not a message's ID: %w", err), "it is the hash in `send --json`")
		}
		if w.receiptFile != "" {
			if _, err := w.readReceipt(); err != nil {
				return err
			}
		}
		ctx, stop := interruptible(cmd)
		defer stop()
		return w.wait(ctx, *confirm || w.receiptFile != "")
	}
	return cmd
}

func (w *waiting) readReceipt() (*client.Dossier, error) {
	file, err := os.ReadFile(w.receiptFile)
	if err != nil {
		return nil, fail(exitUsage, err, "")
	}
	dossier, err := client.ParseDossier(file)
	if err == nil && (dossier.Receipt == nil || dossier.Receipt.Message.Hash != w.id) {
		err = errors.New("it is not that message's receipt")
	}
	if err != nil {
		return nil, fail(exitUsage, fmt.Errorf("%s: %w", w.receiptFile, err), "")
	}
	return dossier, nil
}

// wait prints the reply or the confirmation. It keeps no state, and so holds up no other command.
func (w *waiting) wait(ctx context.Context, confirmation bool) error {
	config, err := w.clientConfig(w.as, answersUse, client.Config{FilesOnDisk: true})
	if err != nil {
		return err
	}
	kept := keptAnswers(config.Dir)
	startFromSection(&config)
	config.Dir = ""
	c, err := client.Open(config)
	if err != nil {
		return err
	}
	defer c.Close()
	letter, err := w.answer(ctx, c, kept, confirmation)
	if errors.Is(err, context.DeadlineExceeded) {
		letter, err = w.lookOnce(ctx, c, kept, confirmation)
	}
	switch {
	case err != nil:
		err = w.unanswered(confirmation, err)
		if confirmation {
			err = fmt.Errorf("%w; the recipient need not confirm, and by default does so only to senders that it has allowed", err)
		}
		return fail(exitPending, err, "do not send it again; `%s` goes on waiting", w.command(confirmation))
	case confirmation:
		letter.From, letter.Answers = w.from, w.id
		err = errors.Join(kept.keep(&letter), w.confirmed(letter.Confirmation)) // for `sent`
	default:
		w.readAs(w.home, w.as)
		_, err = w.show(&letter)
	}
	return err
}

// lastLookTime is how long a wait whose time is up stays on, for a quorum's word that no answer has come.
const lastLookTime = 3 * time.Second

// lookOnce is answer for one that has come already. Only its client.ErrNoAnswer shows that none has.
func (w *waiting) lookOnce(
	ctx context.Context, c *client.Client, kept keptAnswers, confirmation bool,
) (letter client.Letter, err error) {
	ctx, cancel := context.WithTimeout(ctx, lastLookTime)
	defer cancel()
	if confirmation {
		letter.Confirmation, err = c.FindConfirmation(ctx, w.from, w.id)
	} else {
		letter, err = c.FindReply(ctx, w.from, w.id)
	}
	if taken := kept.find(w.from, w.id, confirmation); taken != nil {
		return *taken, nil
	}
	return letter, err
}

func (w *waiting) unanswered(confirmation bool, err error) error {
	kind := kindOfAnswer(confirmation)
	if errors.Is(err, client.ErrNoAnswer) {
		return fmt.Errorf("the message was delivered, but has no %s yet: none came within %v", kind, w.timeout)
	}
	return fmt.Errorf("the message was delivered, but it is not known whether a %s has come: %w", kind, err)
}

func (w *waiting) command(confirmation bool) string {
	words := []string{"await", w.from.String(), w.id.String(), "--as", w.as}
	if confirmation {
		words = append(words, "--confirm")
	}
	if confirmation && w.receiptFile != "" {
		words = append(words, "--receipt", w.receiptFile)
	}
	return w.commandLine(words...)
}

// answer returns what comes to the mailbox, or what a recv has taken from there.
func (w *waiting) answer(
	ctx context.Context, c *client.Client, kept keptAnswers, confirmation bool,
) (client.Letter, error) {
	if err := kept.want(w.id, confirmation); err != nil {
		return client.Letter{}, err
	}
	defer w.meanwhile("waiting for the %s", kindOfAnswer(confirmation))()
	ctx, cancel := context.WithTimeout(ctx, w.timeout)
	defer cancel()
	go func() {
		for ctx.Err() == nil && kept.find(w.from, w.id, confirmation) == nil {
			time.Sleep(lookEvery)
		}
		cancel()
	}()
	var letter client.Letter
	var err error
	if confirmation {
		letter.Confirmation, err = c.AwaitConfirmation(ctx, w.from, w.id)
	} else {
		letter, err = c.AwaitReply(ctx, w.from, w.id)
	}
	if taken := kept.find(w.from, w.id, confirmation); taken != nil {
		return *taken, nil
	}
	return letter, err
}

func (w *waiting) confirmed(confirmation *mail.Confirmation) error {
	if w.receiptFile != "" {
		dossier, err := w.readReceipt()
		if err != nil {
			return err
		}
		dossier.Confirmation = confirmation
		if err := node.ReplaceFile(w.receiptFile, dossier.File()); err != nil {
			return err
		}
	}
	result := map[string]any{"stage": "confirmed", "hash": w.id, "confirmed": confirmation.Time}
	return w.print(result, func(out io.Writer) {
		fmt.Fprintf(out, "confirmed by the recipient's signature, at %s on its clock\n", minute(confirmation.Time))
	})
}

// sendAndAwait has send run, and then waits for the answers that its flags ask for.
func (s *sendRun) sendAndAwait(cmd *cobra.Command, recipient string, send func() error) (err error) {
	w := &waiting{home: s.home, as: s.as, receiptFile: s.receiptFile, timeout: s.timeout}
	if w.from, err = s.resolve(recipient); err != nil {
		return err
	}
	config, err := s.clientConfig(s.as, answersUse, client.Config{})
	if err != nil {
		return err
	}
	kept := keptAnswers(config.Dir)
	done, err := kept.wantAll(w.from)
	if err != nil {
		return err
	}
	var kinds []bool
	if s.envelope.Confirm {
		kinds = append(kinds, true)
	}
	if s.awaitReply {
		kinds = append(kinds, false)
	}
	if err := send(); err != nil {
		if s.taken == 0 { // or a later run delivers it, under an ID that is not known yet
			done()
		}
		return err
	}
	w.id = s.deliveredID
	for _, confirmation := range kinds {
		err = errors.Join(err, kept.want(w.id, confirmation))
	}
	done()
	ctx, stop := interruptible(cmd)
	defer stop()
	for i := 0; i < len(kinds) && err == nil; i++ {
		err = w.wait(ctx, kinds[i])
	}
	if f, ok := errors.AsType[*failure](err); err != nil && (!ok || f.code != exitPending) {
		return fail(exitPending, err, "the message was delivered as %v, so do not send it again", w.id)
	}
	return err
}
