package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// fits reports whether a letter may begin in the stream.
func (o *outgoing) fits(d draft) bool {
	if d.nonce != nil {
		return o.stream.Name().Nonce == *d.nonce && o.stream.Tail().Number == 0
	}
	return d.post == nil || o.stream.Fits(d.post.parts())
}

// transfer is how far a file has come.
type transfer struct {
	bursts    *clientcore.Bursts
	delivered int  // parts
	released  bool // Config.Hold keeps the parts back no longer
}

// Progress returns how many bytes of a letter of Client.Post have a receipt, and how many it has.
// Both are zero for any other message.
func (s *Sending) Progress() (delivered, size int64) {
	if s.post == nil {
		return 0, 0
	}
	s.stream.c.driver.mu.Lock()
	defer s.stream.c.driver.mu.Unlock()
	size = s.post.opening.Envelope.Size
	if s.post.delivered == s.post.parts() {
		return size, size
	}
	return int64(s.post.delivered) * mail.PartSize, size
}

// startTransfer gives the file its stream until it ends. Its first part goes alone, so only that can move.
func (p *post) startTransfer(o *outgoing) {
	o.file, p.released = p, !p.c.config.Hold
	p.bursts = o.stream.Reserve(p.first, p.last())
	p.copy.users.Add(1)
	p.c.sender.transfers.Go(func() {
		gone := p.feed(o) && p.c.sync() == nil
		p.copy.release(!gone)
	})
}

func (p *post) resumeTransfer() error {
	var o *outgoing
	for _, other := range p.c.sender.streams[p.to.Address()].all() {
		if other.stream.Base() < p.first {
			o = other
		}
	}
	if o == nil {
		return fmt.Errorf("%w: a file is being sent, and has no stream", ErrDamaged)
	}
	p.delivered = p.queued(o) - len(o.queue)
	p.delivered = max(p.delivered, 0) // earlier messages may be in the queue too
	p.begin(o)
	return nil
}

// queued counts the parts that have been signed, while the file has its stream.
func (p *post) queued(o *outgoing) int { return int(o.stream.Count() + 1 - p.first) }

// feed queues the parts after the first. It reports whether the file has ended, and else the client has.
func (p *post) feed(o *outgoing) (ended bool) {
	c := p.c
	for {
		c.driver.mu.Lock()
		var from, to int
		ended, change := o.file != p, o.room.next()
		if !ended && p.released {
			from, to = p.bursts.Next(time.Now())
		}
		c.driver.mu.Unlock()
		switch {
		case ended || c.ctx.Err() != nil:
			return ended
		case from < to:
			p.queueBurst(o, from, to)
		default:
			_ = c.await(c.ctx, change) // the next round sees that the client has ended
		}
	}
}

// queueBurst signs some parts, and lets them go together.
func (p *post) queueBurst(o *outgoing, from, to int) {
	c := p.c
	var err error
	for index := from; index < to && err == nil; index++ {
		d, unread := p.draft(index)
		if errors.Is(unread, ErrCopyLost) {
			err = unread
			break
		}
		if unread != nil {
			c.halt(fmt.Errorf("reading the copy of a file that is being sent: %w", unread))
			return
		}
		_, err = o.append(c.ctx, d)
	}
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	switch {
	case o.file != p || c.ctx.Err() != nil:
	case err == nil:
		c.driver.turn(p.bursts)
	default:
		if errors.Is(err, errAbandoned) { // another copy of the directory has gone on in the stream
			err = mail.ErrConflict
		}
		p.end(o, err)
		o.finish([]*Sending{p.sending})
		c.driver.turn(clientcore.EndFile{Stream: o.stream})
		c.store.add(nil)
	}
}

// letters returns what the application holds for some of the last messages in the queue, and for the file.
func (o *outgoing) letters(queue []*Sending) (letters []*Sending) {
	for _, s := range queue {
		if s.post == nil || s.post != o.file {
			letters = append(letters, s)
		}
	}
	if o.file != nil {
		letters = append(letters, o.file.sending)
	}
	return letters
}

// extent returns where a letter's messages are in the queue, unless it has ended.
func (o *outgoing) extent(s *Sending) (from, to int, ok bool) {
	if p := o.file; p != nil && p.sending == s {
		return len(o.queue) - (p.queued(o) - p.delivered), len(o.queue), true
	}
	i, ok := o.find(s)
	return i, i + 1, ok
}
