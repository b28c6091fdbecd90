package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
)

const (
	// letterRoom is about what a letter takes of a mailbox besides its payload.
	letterRoom = 256
	// maxPosted is how many pages are on their way at once.
	maxPosted = 16
	// refusalPoll is how often a writer looks whether the mailbox refuses its page.
	refusalPoll = 250 * time.Millisecond
	// drainPause follows a drain that is incomplete, which may have ended at once.
	drainPause = 5 * time.Second
	// reofferTime is how long after a cleaning the writers have to offer their refused letters again.
	reofferTime = 15 * time.Second
)

// A page's contents and its other fields fit in a letter.
const _ = uint(client.MaxPlaintext - 64 - keylog.PageRoom)

var (
	errLogFull = errors.New("the network has no room for more of the gateway's keys; " +
		"delete those that you are done with, or else start the gateway with a higher --key-log")
	errLogUnread    = errors.New("the gateway cannot read its keys, and sends nothing until it has")
	errLogUnwritten = errors.New("the gateway cannot write its keys, and sends nothing until it has")
	errNotWritten   = errors.New("the pages may not have been written")
)

// pageReader and pageWriter are what the log needs of its clients. Tests give it a mailbox in memory.
type (
	pageReader interface {
		Drain(context.Context) iter.Seq2[client.Letter, error]
		Missed(context.Context) (uint64, error)
		HasMore(context.Context, map[mail.Stream]uint64) (bool, error)
		AckInStream(...client.Letter) error
		Flush(context.Context) error
	}
	pageWriter interface {
		Identity() client.Identity
		post(ctx context.Context, payload []byte) (posting, error)
	}
	// posting is a letter on its way.
	posting interface {
		Delivered(context.Context) (client.Delivery, error)
	}
)

// logMailbox carries a log's pages between a keylog.Set and the network. One goroutine uses it, and any may ask
// whether it is full or unreadable.
type logMailbox struct {
	keys    *keylog.Set
	reader  pageReader
	writers [maxWriters]pageWriter
	refused [maxWriters]atomic.Bool
	room    chan struct{}             // has an element once a refused letter has been taken, or letters are lost
	late    atomic.Bool               // a letter has been refused, or then taken, since the last reading began
	freed   atomic.Pointer[time.Time] // when a cleaning last made room, or the mailbox was last called idle
	log     *slog.Logger
	former  formerUses
	// newReader returns a reader that has had no letter. The one before is not used again.
	newReader func() (pageReader, error)
	// unreadable is why the reading or writing that is under way has not ended, or nil. No reading begins meanwhile.
	unreadable atomic.Pointer[error]

	wasRead atomic.Bool               // some drain has been complete
	readAt  atomic.Pointer[time.Time] // when a reading last ended
	letters letterList
	heads   map[mail.Stream]uint64 // how far the keylog.Set has each stream
	missed  uint64                 // the reader's count, after its last drain
	posted  uint64                 // the edition of the last page that has set out from here
}

// letterList has the letters that have been read here, and not acknowledged.
type letterList struct {
	all     []logLetter
	size    int
	sizes   map[client.Identity]int // by sender
	streams map[mail.Stream]bool
	unread  int // the size of those that have been written here since
}

func newLetterList() letterList {
	return letterList{sizes: map[client.Identity]int{}, streams: map[mail.Stream]bool{}}
}

type logLetter struct {
	client.Letter
	edition uint64
	size    int
}

// isFull reports whether the mailbox has room only for what makes room.
func (m *logMailbox) isFull() bool { return m.refused[0].Load() || m.refused[1].Load() }

// staysFull is like isFull, but first waits for the room that a cleaning has just made. Only a refused letter that
// is taken shows that there is room.
func (m *logMailbox) staysFull(ctx context.Context) bool {
	for m.isFull() {
		freed := m.freed.Load()
		if freed == nil || time.Since(*freed) > reofferTime {
			return true
		}
		if err := pause(ctx, refusalPoll); err != nil {
			return true
		}
	}
	return false
}

// refresh returns once the keylog.Set has all that had been written when it began, by any copy of the gateway.
// It spares a reading unless there is a letter that it has neither read nor written.
func (m *logMailbox) refresh(ctx context.Context) error {
	if more, err := m.reader.HasMore(ctx, m.heads); err != nil {
		return err
	} else if more {
		return m.read(ctx)
	}
	m.readAt.Store(new(time.Now()))
	return nil
}

// read is like refresh, and also lists the letters that have been written here.
func (m *logMailbox) read(ctx context.Context) error {
	var unmarked []formerPage
	known := maps.Clone(m.heads)
	defer m.unreadable.Store(nil)
	m.late.Store(false)
	for m.letters.unread = 0; ; {
		gap, err := m.drain(ctx, &unmarked, func(keylog.Page, [8]byte) {})
		// A refounding may have lost letters, but not from the keylog.Set. Only what another copy wrote can be missing.
		_, refounded := errors.AsType[*client.RefoundedError](err)
		if refounded && m.wasRead.Load() && maps.Equal(known, m.heads) {
			err = nil
		}
		// No wait brings back what a restore has lost of a log, and its writers put that back themselves.
		if _, restored := errors.AsType[*client.RestoredError](err); restored {
			err = nil
		}
		if errors.Is(err, client.ErrIncomplete) {
			m.log.Warn(errLogUnread.Error(), "reason", err)
			m.unreadable.Store(new(fmt.Errorf("%w: %w", errLogUnread, err)))
			if err := pause(ctx, drainPause); err != nil {
				return err
			}
			continue
		} else if err != nil {
			return err
		}
		// A drain can miss both a letter that another copy acknowledges meanwhile, and the letter that replaces it.
		before := m.missed
		if m.missed, err = m.reader.Missed(ctx); err != nil {
			return err
		}
		if m.missed == before && !gap {
			m.former.convert(unmarked, m.keys)
			m.wasRead.Store(true)
			m.readAt.Store(new(time.Now()))
			return nil
		}
	}
}

// drain merges the pages that the reader has not had, and shows each to visit, with the nonce of its stream.
func (m *logMailbox) drain(
	ctx context.Context, unmarked *[]formerPage, visit func(keylog.Page, [8]byte),
) (gap bool, err error) {
	for letter, err := range m.reader.Drain(ctx) {
		if err != nil {
			return false, err
		}
		var p keylog.Page
		switch {
		case !m.isWriter(letter.From): // anyone can write here
			if err := m.reader.AckInStream(letter); err != nil {
				return false, err
			}
			continue
		case keylog.IsMarked(letter.Payload):
			p, err = keylog.DecodePage(letter.Payload)
		default:
			*unmarked, err = appendFormerPage(*unmarked, letter.Payload)
		}
		if err != nil {
			return false, err
		}
		m.merge(p, &letter.Message)
		m.letters.add(letter, p.Edition)
		visit(p, letter.Message.Stream.Nonce)
		gap = gap || letter.Missed > 0
	}
	return gap, nil
}

func (m *logMailbox) merge(p keylog.Page, in *mail.Message) {
	m.keys.Merge(p, in.Stream.Nonce)
	m.heads[in.Stream] = max(m.heads[in.Stream], in.Number())
}

// write gives pages their editions, and returns the stream that has taken the last, once the keylog.Set has them.
// After errNotWritten they may yet arrive, and can be written again at once. After errLogFull nothing was sent.
func (m *logMailbox) write(ctx context.Context, pages []keylog.Page) (stream [8]byte, err error) {
	writer, err := m.freeWriter()
	if err != nil {
		return stream, err
	}
	for len(pages) > 0 {
		posted, err := m.post(ctx, m.writers[writer], pages[:min(len(pages), maxPosted)])
		if err != nil {
			return stream, err
		}
		for i := range posted {
			delivery, err := m.await(ctx, posted[i])
			switch {
			case errors.Is(err, mail.ErrMailboxFull):
				m.noteRefusal(err)
				m.awaitRoom(ctx, writer, posted[i:])
				return stream, errNotWritten
			case errors.Is(err, mail.ErrConflict):
				return stream, errNotWritten
			case err != nil:
				return stream, err
			}
			stream = delivery.Message.Stream.Nonce
			m.merge(pages[i], &delivery.Message)
			m.letters.unread += len(delivery.Message.Payload) + letterRoom
		}
		pages = pages[len(posted):]
	}
	return stream, nil
}

// post sends the first page, and the others until the mailbox refuses.
func (m *logMailbox) post(ctx context.Context, writer pageWriter, pages []keylog.Page) (posted []posting, err error) {
	_, _, edition := m.keys.Head()
	for i := range pages {
		m.posted = max(m.posted, edition) + 1
		pages[i].Edition = m.posted
		letter, err := writer.post(ctx, pages[i].Encode())
		if errors.Is(err, mail.ErrMailboxFull) && i > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		posted = append(posted, letter)
	}
	return posted, nil
}

// await waits for a letter's receipt, or until the mailbox refuses it.
func (m *logMailbox) await(ctx context.Context, letter posting) (client.Delivery, error) {
	defer m.unreadable.Store(nil)
	for waited := refusalPoll; ; waited += refusalPoll {
		patience, cancel := context.WithTimeoutCause(ctx, refusalPoll, errNoReceiptYet)
		delivery, err := letter.Delivered(patience)
		cancel()
		if !errors.Is(err, errNoReceiptYet) || errors.Is(err, mail.ErrMailboxFull) {
			return delivery, err
		}
		if waited%defaultWait == 0 {
			m.log.Warn(errLogUnwritten.Error(), "reason", err)
			m.unreadable.Store(new(fmt.Errorf("%w: %w", errLogUnwritten, err)))
		}
	}
}

// noteRefusal calls for a reading, which is all that an idle mailbox needs. The log otherwise reads only as it grows.
// The reading follows any refusal, since the reason is one member's word.
func (m *logMailbox) noteRefusal(err error) {
	m.late.Store(true)
	if errors.Is(err, mail.ErrNotRead) {
		m.freed.Store(new(time.Now()))
	} else {
		m.log.Warn("the gateway takes no new messages", "reason", errLogFull)
	}
}

// awaitRoom sets a writer aside until its letters, which its client goes on offering, have been taken.
// The first of those may fill the mailbox again, so each one calls for cleaning.
func (m *logMailbox) awaitRoom(ctx context.Context, writer int, letters []posting) {
	m.refused[writer].Store(true)
	go func() {
		for i, letter := range letters {
			_, _ = letter.Delivered(ctx) // after a failure the writer has a new stream, and may try again
			m.refused[writer].Store(i < len(letters)-1)
			m.late.Store(true)
			signal(m.room)
		}
	}()
}

// signal puts an element into a channel that holds one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// drop acknowledges the oldest letters, so many.
func (m *logMailbox) drop(ctx context.Context, count int) error {
	defer func() { m.freed.Store(new(time.Now())) }()
	return cmp.Or(m.reader.AckInStream(m.letters.remove(count)...), m.reader.Flush(ctx))
}

func (l *letterList) add(letter client.Letter, edition uint64) {
	size := len(letter.Payload) + letterRoom
	letter.Payload, letter.Message.Payload = nil, nil
	l.all, l.size = append(l.all, logLetter{letter, edition, size}), l.size+size
	l.sizes[letter.From] += size
	l.streams[letter.Message.Stream] = true
}

// oldest returns the edition up to which the letters first take some bytes. It puts those letters first, and
// counts them. Editions grow along each stream, so they are the first of their streams.
func (l *letterList) oldest(size int) (edition uint64, count int) {
	slices.SortStableFunc(l.all, func(a, b logLetter) int { return cmp.Compare(a.edition, b.edition) })
	for ; count < len(l.all) && (size > 0 || l.all[count].edition == edition); count++ {
		edition, size = l.all[count].edition, size-l.all[count].size
	}
	return edition, count
}

// remove takes away the first letters, and returns the last of those in each stream.
func (l *letterList) remove(count int) []client.Letter {
	lasts := map[mail.Stream]client.Letter{}
	for _, letter := range l.all[:count] {
		lasts[letter.Message.Stream], l.size = letter.Letter, l.size-letter.size
		l.sizes[letter.From] -= letter.size
	}
	l.all = slices.Delete(l.all, 0, count)
	clear(l.streams)
	for i := range l.all {
		l.streams[l.all[i].Message.Stream] = true
	}
	return slices.Collect(maps.Values(lasts))
}
