package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// completeStampTime is how long Complete waits for a stamp. It lets a second member be asked.
const completeStampTime = clientcore.StampTime * 3 / 2

// ErrTooLate is returned by Stamp for a receipt whose key has expired, or whose anchors have retired, without a stamp.
// Its sender may still be able to Renew it.
var ErrTooLate = clientcore.ErrTooLate

// NeedsStamp reports whether d has no good stamp, or one that has ended while there is time for another.
func (d *Dossier) NeedsStamp(n *chain.Network) bool { return d.proof().NeedsStamp(n, time.Now()) }

// Complete fetches the proof for a dossier that holds just a receipt or a fork, and has a receipt stamped.
// It needs the anchors to be up. If only the stamp fails it logs why, and leaves d.Stamp nil: call Stamp again soon.
func (c *Client) Complete(ctx context.Context, d *Dossier) error {
	if d.Stamp == nil { // a stamp covers the proof
		t, p := c.newTask(), d.proof()
		err := t.run(ctx, clientcore.Prove{Task: &t.Task, Dossier: p})
		if d.setProof(p); err != nil || d.Receipt == nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, completeStampTime)
	defer cancel()
	if err := c.Stamp(ctx, d); err != nil {
		c.config.Log.Warn("a receipt lacks its stamp or its seal", "reason", err)
	}
	return nil
}

// Stamp makes receipts last. Those without a stamp are completed and stamped together, which must be done while
// their keys live. The others get their seal, if a revision of the network file has sealed their stamp by now.
// A stamp needs its seal once the anchors that signed it are replaced. Any client can fetch that, at any time.
//
// If some receipts fail, Stamp does what it can for the rest. It waits for the anchors until ctx ends.
func (c *Client) Stamp(ctx context.Context, dossiers ...*Dossier) error {
	if slices.ContainsFunc(dossiers, func(d *Dossier) bool { return d.Receipt == nil }) {
		return errors.New("only a receipt is stamped: the evidence of a fork does not expire")
	}
	if len(dossiers) == 0 {
		return nil
	}
	t, batch := c.newTask(), newBatch(dossiers)
	err := t.run(ctx, clientcore.Stamp{Task: &t.Task, Batch: batch})
	err = takeBatch(dossiers, batch, err)
	return errors.Join(err, proveFounders(ctx, c, dossiers...))
}

// Renew replaces receipts that it is too late to stamp with new ones for the same messages, and has those stamped.
// Their date is then the present. The client must have the identity that sent the messages.
//
// A section signs only for a stream's last message, and keeps the hashes of the 256 before. For an older
// message, or a stream that is forgotten, the error is ErrTooLate. Renew does what it can for the rest.
func (c *Client) Renew(ctx context.Context, dossiers ...*Dossier) error {
	renewed, err := renewUnstamped(ctx, c, dossiers)
	return errors.Join(err, c.Stamp(ctx, renewed...))
}

func renewUnstamped(ctx context.Context, c *Client, dossiers []*Dossier) (renewed []*Dossier, err error) {
	others := func(d *Dossier) bool {
		return d.Receipt == nil || Identity(d.Receipt.Attestation.Stream.From()) != c.Identity()
	}
	if slices.ContainsFunc(dossiers, others) {
		return nil, errors.New("only the sender of a message can renew its receipt")
	}
	t, batch := c.newTask(), newBatch(dossiers)
	err = t.run(ctx, clientcore.Renew{Task: &t.Task, Identity: &c.identity, Batch: batch})
	for i, d := range dossiers {
		if batch.Dossiers[i].Receipt != d.Receipt {
			renewed = append(renewed, d)
		}
	}
	return renewed, takeBatch(dossiers, batch, err)
}

func newBatch(dossiers []*Dossier) *clientcore.Batch {
	batch := new(clientcore.Batch)
	for _, d := range dossiers {
		batch.Dossiers = append(batch.Dossiers, d.proof())
	}
	return batch
}

// takeBatch gives dossiers what a task has done for them, and adds their failures to the task's own.
func takeBatch(dossiers []*Dossier, batch *clientcore.Batch, err error) error {
	for i, d := range dossiers {
		d.setProof(batch.Dossiers[i])
	}
	return errors.Join(append(batch.Failures, err)...)
}
