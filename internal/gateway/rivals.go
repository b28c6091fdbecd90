package gateway

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/mail"
)

// Two copies that run at once share one reserve, and see it run short together. If both then wrote the log anew, each entry would take
// its room twice, and free it once. So a copy reads after each step, leaves out what another has written, and stands back for one whose
// stream has a lower nonce. That concerns only room: what the log says is right whoever writes it.

const (
	// rivalWait is how long a copy stands back for one that may have stopped. That one may be waiting to be refused, and then for room.
	rivalWait = 3 * fullWait
	// rivalPoll is how often it reads meanwhile.
	rivalPoll = 250 * time.Millisecond
)

// noteWriter looks at who has written the letter that has just been read, before its page is merged.
func (l *keyLog) noteWriter(stream mail.Stream, p *page) {
	if stream == l.stream {
		return
	}
	l.others = l.serial
	if bytes.Compare(stream.Nonce[:], l.stream.Nonce[:]) < 0 && slices.ContainsFunc(p.entries, func(e entry) bool {
		old, known := l.get(e.Key)
		return known && e.compare(&old) == 0
	}) {
		l.rivalled = time.Now()
	}
}

// writeAnew returns once some entries, or what outranks them, are in later letters than it has read.
func (l *keyLog) writeAnew(ctx context.Context, entries []entry) (err error) {
	start := l.serial
	for l.rivalled = (time.Time{}); len(entries) > 0; {
		before := l.serial
		if time.Since(l.rivalled) < rivalWait {
			err = pause(ctx, rivalPoll)
		} else {
			entries, err = l.writeStep(ctx, entries)
		}
		if err == nil {
			err = l.confirm(ctx)
		}
		if err != nil {
			return err
		}
		if l.others > before {
			entries = slices.DeleteFunc(entries, func(e entry) bool {
				now, known := l.get(e.Key)
				return known && now.letter > start && now.compare(&e) >= 0
			})
		}
	}
	return nil
}

func pause(ctx context.Context, wait time.Duration) error {
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// measure brings the room up to date with the letters after a serial number, which have just been read.
// Another copy may have acknowledged earlier ones, so it asks before it believes that the mailbox holds more than it knew.
func (l *keyLog) measure(ctx context.Context, before uint64) error {
	if l.unread = 0; l.size > l.capacity+pageSize {
		streams := map[mail.Stream]bool{}
		for i := range l.letters {
			streams[l.letters[i].Message.Stream] = true
		}
		acknowledged, err := l.client.Acknowledged(ctx, slices.Collect(maps.Keys(streams)))
		if err != nil {
			return err
		}
		for i := range l.letters {
			if letter := &l.letters[i]; letter.Position.Number <= acknowledged[letter.Message.Stream] {
				l.size, l.spare, letter.size = l.size-letter.size, max(l.spare-letter.size, 0), 0
			}
		}
		l.capacity = max(l.capacity, l.size)
	}
	if l.others > before {
		l.countSpare()
	}
	return nil
}
