package client

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// maxTray is the bytes of the answers in a full tray, of which each counts shelvedOverhead more.
const maxTray, shelvedOverhead = 64 << 20, 1 << 10

// shelf has the answers that the application has read, and for which memory has no more room. The mailbox drops those
// once they are acknowledged, and a wait may come later. It takes none from strangers, who could push out the rest.
type shelf struct {
	c            *Client
	older, newer tray
}

// tray is answers in one file with no name. They are dropped together.
type tray struct {
	file       *os.File // is closed by the collector, as a spool's is
	end, bytes int64
	index      map[uint64]shelved // by the key's fingerprint
}

// shelved is where a letter lies in a tray: first its JSON, and then its Payload.
type shelved struct {
	offset        int64
	head, payload int
	hidden        *hiddenFields // nil if it has none
}

// hiddenFields are those of a Letter that JSON leaves out.
type hiddenFields struct {
	skips      skips
	spooled    io.ReaderAt
	beforeGaps []streamEnd
}

func (s *shelf) put(l Letter) error {
	name := l.answerKey().Fingerprint()
	if _, known := s.trayOf(name).index[name]; known || !s.hasWrittenTo(l.From) {
		return nil
	}
	if s.newer.bytes >= maxTray {
		_ = s.older.file.Close() // there may be none
		s.older, s.newer = s.newer, tray{}
	}
	if s.newer.file == nil {
		file, err := namelessFile(s.c.config.spoolDir())
		if err != nil {
			return err
		}
		s.newer = tray{file: file, index: map[uint64]shelved{}}
	}
	return s.newer.put(name, l)
}

func (s *shelf) trayOf(name uint64) *tray {
	if _, known := s.older.index[name]; known {
		return &s.older
	}
	return &s.newer
}

func (s *shelf) get(key clientcore.AnswerKey) (l Letter, kept bool, err error) {
	name := key.Fingerprint()
	t := s.trayOf(name)
	at, known := t.index[name]
	if !known {
		return l, false, nil
	}
	if l, err = t.read(at); err != nil {
		return Letter{}, false, fmt.Errorf("reading an answer that was put aside: %w", err)
	}
	l.yieldedBy = s.c
	return l, l.answerKey() == key, nil
}

func (t *tray) put(name uint64, l Letter) error {
	payload := l.Payload
	l.Payload = nil
	head, err := json.Marshal(&l)
	if err != nil {
		return err
	}
	at := shelved{offset: t.end, head: len(head), payload: len(payload)}
	if l.spooled != nil || len(l.skips)+len(l.beforeGaps) > 0 {
		at.hidden = &hiddenFields{l.skips, l.spooled, l.beforeGaps}
	}
	end := t.end
	for _, data := range [][]byte{head, payload} {
		if _, err := t.file.WriteAt(data, end); err != nil {
			return err
		}
		end += int64(len(data))
	}
	t.index[name], t.end, t.bytes = at, end, t.bytes+l.Size+shelvedOverhead
	return nil
}

func (t *tray) read(at shelved) (l Letter, err error) {
	data := make([]byte, at.head+at.payload)
	if _, err := t.file.ReadAt(data, at.offset); err != nil {
		return l, err
	}
	if err := json.Unmarshal(data[:at.head], &l); err != nil {
		return l, err
	}
	if at.hidden != nil {
		l.skips, l.spooled, l.beforeGaps = at.hidden.skips, at.hidden.spooled, at.hidden.beforeGaps
	}
	if l.spooled == nil {
		l.Payload = data[at.head:]
	}
	return l, nil
}

func (s *shelf) hasWrittenTo(to Identity) bool {
	s.c.driver.mu.Lock()
	defer s.c.driver.mu.Unlock()
	return s.c.sender.streams[to.Address()] != nil
}
