package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/mail"
)

// anchorTime is how long publish waits for an anchor.
const anchorTime = 5 * time.Second

const rivalsHint = `see "Rival revisions" in docs/operating.md`

func (a *app) networkPublishCommand() *cobra.Command {
	var url string
	cmd := &cobra.Command{
		Use: "publish DRAFT", Short: "Hand a signed revision to a node, which passes it on", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			network, draft, err := readDraft(args[0])
			if err != nil {
				return err
			}
			r, anchors := &draft.Revision, network.Latest().Anchors
			if network, err = network.Revise(r); err != nil {
				return fail(exitInvalid, err, "add them with `lanternet network sign`")
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), askTimeout)
			defer cancel()
			if err := publish(ctx, api.NewRemote(api.NewTransport(), url), network); err != nil {
				return err
			}
			switch err := tellAnchors(cmd.Context(), anchors, network); {
			case errors.Is(err, mail.ErrConflict):
				const text = "the node has taken revision %d, but not every anchor has, since one holds its rival:\n%w"
				return fail(exitInvalid, fmt.Errorf(text, r.Number, err), rivalsHint)
			case err != nil:
				a.progress("warning: some anchors lack the revision yet, so draft the next from this node's file:\n%v", err)
			}
			return a.print(map[string]any{"number": r.Number, "id": network.LatestID()}, func(w io.Writer) {
				fmt.Fprintf(w, "the node has revision %d, and passes it on. Each node saves it in its network.json: give newcomers that file.\n", r.Number)
			})
		},
	}
	cmd.Flags().StringVar(&url, "node", ownNode, "a node's API `URL`")
	return cmd
}

// hand gives a node a network's revisions. It is no conflict if the node refuses only earlier ones as rivals,
// since the latest is then their cure.
func hand(ctx context.Context, to api.Remote, network *chain.Network) error {
	refusal := to.Revise(ctx, network.Revisions())
	if !errors.Is(refusal, mail.ErrConflict) {
		return refusal
	}
	if held, err := to.Network(ctx); err == nil && held.Knows(network.LatestID()) {
		return nil
	}
	return refusal
}

func publish(ctx context.Context, to api.Remote, network *chain.Network) error {
	switch err := hand(ctx, to, network); {
	case errors.Is(err, mail.ErrConflict):
		return fail(exitInvalid, errors.New("the node has another revision with one of these numbers, and has refused this one as its rival"), rivalsHint)
	case errors.Is(err, mail.ErrSignature):
		return fail(exitInvalid, err, "the node may belong to another network")
	case err != nil:
		return fail(exitUnreachable, err, "name a running node with --node")
	}
	held, err := to.Network(ctx)
	if err == nil && held.Latest().Number > network.Latest().Number {
		return fail(exitRefused, fmt.Errorf("the node has revision %d already, and never goes back", held.Latest().Number), "to undo a change, draft a new revision")
	}
	return err
}

// tellAnchors hands a revision to the anchors that `network revise` would ask if it were given the file from before.
// Any of them then stops a rival draft, even if the node that took the revision fails before it has passed that on.
func tellAnchors(ctx context.Context, anchors []chain.Anchor, network *chain.Network) error {
	ctx, cancel := context.WithTimeout(ctx, anchorTime)
	defer cancel()
	transport := api.NewTransport()
	defer transport.CloseIdleConnections()
	var telling sync.WaitGroup
	errs := make([]error, len(anchors))
	for i, anchor := range anchors {
		telling.Go(func() {
			if err := hand(ctx, api.NewRemote(transport, anchor.API), network); err != nil {
				errs[i] = fmt.Errorf("the anchor at %s: %w", anchor.API, err)
			}
		})
	}
	telling.Wait()
	return errors.Join(errs...)
}
