package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A dead list has two mailboxes. Anyone can send a job that has lapsed, and that dies with no worker's say. Unless its
// sender is allowed, such a job goes to the second mailbox, so that it takes no room from the jobs in the first.
const (
	failedBox = iota
	lapsedBox
	deadBoxes
)

// deadBox is one mailbox of a client's dead list.
type deadBox struct {
	c      *Client
	secret *quorum.Secret
}

func (d DeadList) boxes() [deadBoxes]deadBox {
	first := mail.DeadListSecret(d.c.config.Secret)
	return [...]deadBox{failedBox: {d.c, first}, lapsedBox: {d.c, mail.DeadListSecret(first)}}
}

// open returns a client of the mailbox's own identity, which may belong to another section.
func (b deadBox) open() (*Client, error) {
	own := &b.c.config
	if !own.Grant.IsZero() {
		return nil, ErrNoDeadList
	}
	host := own
	for host.Beside != nil {
		host = &host.Beside.config
	}
	config := Config{
		Network: own.Network, Secret: b.secret, Reader: Sole, FilesOnDisk: own.FilesOnDisk,
		Nodes: host.Nodes, Via: host.Via, Transport: b.c.driver.transport, Log: own.Log, deadListOf: new(b.c.Identity()),
	}
	if key, census := b.c.Home(); key != nil && key.Prefix.Contains(IdentityOf(b.secret).Address()) {
		config.Keys, config.Censuses = []*chain.Key{key}, []*chain.Census{census}
	}
	reader, err := Open(config)
	if err == nil {
		reader.incoming.spool.dir = own.spoolDir()
	}
	return reader, err
}

// with lends use a client of the mailbox's identity.
func (b deadBox) with(use func(reader *Client) error) error {
	reader, err := b.open()
	if err != nil {
		return err
	}
	return errors.Join(use(reader), reader.Close())
}

// deadReading is a dead list as one call has found it.
type deadReading struct {
	boxes          [deadBoxes]boxReading
	withoutContent bool
}

// Jobs returns one copy of each dead job, oldest first. Each mailbox keeps its order, as only its oldest jobs free room.
func (r *deadReading) Jobs() (jobs []*Letter) {
	first, second := &r.boxes[failedBox], &r.boxes[lapsedBox]
	failed := slices.DeleteFunc(first.Jobs(), func(job *Letter) bool { return second.Deaths(job.ID()) > job.Origin.Deaths })
	for _, job := range second.Jobs() {
		for len(failed) > 0 && !failed[0].Origin.Died.After(job.Origin.Died) {
			jobs, failed = append(jobs, failed[0]), failed[1:]
		}
		if first.Deaths(job.ID()) < job.Origin.Deaths {
			jobs = append(jobs, job)
		}
	}
	return append(jobs, failed...)
}

// boxReading is one mailbox's part of a deadReading.
type boxReading struct {
	clientcore.DeadList[*Letter]
	reader *Client
}

func (r *boxReading) read(ctx context.Context, owner Identity, withoutContent bool) error {
	for letter, err := range r.reader.Drain(ctx) {
		if err == nil {
			patience.Renew(ctx, 0)
			err = r.take(&letter, owner)
		}
		if err != nil {
			return fmt.Errorf("reading the dead list: %w", err)
		}
		if withoutContent {
			letter.Payload, letter.spooled = nil, nil
		}
	}
	return nil
}

func (r *boxReading) take(letter *Letter, owner Identity) (err error) {
	if letter.From != owner { // anyone can write there
		return r.reader.Ack(*letter)
	}
	letter.Message.Payload = nil
	var removal []byte
	switch {
	case letter.Incomplete: // the list was emptied while the file came
		letter.Envelope = mail.Envelope{}
	case letter.Origin == mail.Origin{}:
		removal, err = io.ReadAll(letter.Content())
	default:
		err = letter.standForOrigin(r.reader)
	}
	r.Add(letter, letter.Position.Hash, &letter.Envelope, removal)
	return err
}

// remove takes some jobs out of the mailbox, if they are there.
func (r *boxReading) remove(ctx context.Context, box deadBox, ids []quorum.Hash) error {
	removal, acks := r.Remove(ids)
	letters := make([]Letter, len(acks))
	for i, letter := range acks {
		letters[i] = *letter
	}
	if err := cmp.Or(r.reader.Ack(letters...), r.reader.Flush(ctx)); err != nil || len(removal) == 0 {
		return err
	}
	sending, err := box.c.Post(ctx, IdentityOf(box.secret), mail.Envelope{Type: mail.RemovalType}, bytes.NewReader(removal))
	if err == nil {
		_, err = sending.Delivered(ctx)
	}
	if err != nil {
		return fmt.Errorf("writing to the dead list; from a full one, take the oldest jobs first: %w", err)
	}
	return nil
}
