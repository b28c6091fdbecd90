package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
	"github.com/lanternet/lanternet/quorum"
)

// checkpointWait is a `checkpoint --wait` whose operator has chosen a branch.
type checkpointWait struct {
	*checkpointRun
	transport http.RoundTripper
	board     survey.Board
	secrets   []*quorum.Secret
	branch    *checkpoint.Branch
	whole     []chain.Ref       // that have their checkpoints
	missing   map[chain.Ref]int // signatures, as the operator was last told
}

// stand signs the chosen branch's keys until one of them has its checkpoint, and the named nodes hold live keys.
func (c *checkpointRun) stand(
	ctx context.Context, n *chain.Network, transport http.RoundTripper,
	reports checkpoint.Reports, drafts []*checkpoint.Draft,
) error {
	secrets, err := anchorKeys(c.dir, c.keys)
	if err != nil {
		return err
	}
	nodes := survey.Remote{Network: n}
	board := survey.Board{Network: n, Nodes: nodes, Anchors: n.Latest().Anchors, Topic: order.Checkpoints}
	w := &checkpointWait{c, transport, board, secrets, checkpoint.NewBranch(n, drafts), nil, map[chain.Ref]int{}}
	until := (&order.Terms{Issued: time.Now()}).Until(n)
	c.progress("Leave this running. It ends when enough anchors have signed, or at %s.", until.Format(time.RFC3339))
	for time.Now().Before(until) {
		if err := w.step(ctx, reports, drafts); err != nil {
			c.progress("%v", err)
		}
		if w.branch.Confirmed(w.whole) && checkpoint.Ask(ctx, transport, c.urls).Live(c.urls) {
			return nil
		}
		nodes.Pause(ctx, survey.PollEvery(n))
		if ctx.Err() != nil {
			return ctx.Err()
		}
		reports = checkpoint.Survey(ctx, transport, c.urls)
		if drafts, err = c.agreed(reports); err != nil {
			c.progress("%v", err)
		}
	}
	return fail(exitUnhealthy, errors.New("too few anchors have signed in time"), "have them all run this again")
}

// step signs the drafts that are on the branch, delivers those that are whole, and posts them all.
func (w *checkpointWait) step(ctx context.Context, reports checkpoint.Reports, drafts []*checkpoint.Draft) (err error) {
	n, posted := w.board.Network, w.read(ctx)
	drafts = slices.DeleteFunc(drafts, func(d *checkpoint.Draft) bool {
		url, _ := reports.Source(w.urls, d.Key)
		return !w.branch.Extend(ctx, w.transport, reports, url, d.Key)
	})
	if len(drafts) == 0 {
		return nil
	}
	if err := signAsAnchors(n, w.dir, w.keys, drafts); err != nil {
		return err
	}
	for _, draft := range drafts {
		for i := range posted {
			draft.AdoptGenuine(n, &posted[i])
		}
		err = errors.Join(err, w.deliver(ctx, reports, draft))
	}
	page, encoding := json.Marshal(drafts)
	return errors.Join(err, encoding, w.board.Post(ctx, w.secrets, time.Now(), [][]byte{page}))
}

// read returns the drafts at the anchors, and notes those that another operator has completed.
func (w *checkpointWait) read(ctx context.Context) (posted []checkpoint.Draft) {
	for _, page := range w.board.Read(ctx) {
		var drafts []checkpoint.Draft
		if json.Unmarshal(page, &drafts) == nil {
			posted = append(posted, drafts...)
		}
	}
	for i := range posted {
		if _, missing := posted[i].Checkpoint(w.board.Network); missing == 0 && !slices.Contains(w.whole, posted[i].Key) {
			w.whole = append(w.whole, posted[i].Key)
		}
	}
	return posted
}

// deliver hands a draft out if it is whole, and tells the operator what is new.
func (w *checkpointWait) deliver(ctx context.Context, reports checkpoint.Reports, draft *checkpoint.Draft) (err error) {
	point, missing := draft.Checkpoint(w.board.Network)
	result := checkpointResult{Key: draft.Key.String(), Missing: missing}
	if missing == 0 {
		if result.Taken, err = reports.Deliver(ctx, w.transport, point); err != nil {
			return err
		}
		w.whole = append(w.whole, draft.Key)
	}
	if told, ok := w.missing[draft.Key]; ok && told == missing {
		return nil
	}
	w.missing[draft.Key] = missing
	return w.print(result, result.write)
}
