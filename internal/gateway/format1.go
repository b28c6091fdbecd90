package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// This file reads format 1 of the journal and of the log, which has no marks. In it a deleted key could be used
// again, and tickets and times told its uses apart. A key whose last use was deleted is now spent, unless the
// journal has a later use pending.

// formerUse tells one use of a key from others. It is zero in a record that was made in a later format.
type formerUse struct {
	Ticket uint64 `json:",omitempty"`
	Stamp  uint64 `json:",omitempty"` // the time of its post
}

// formerUses are those of the pending records, by key.
type formerUses map[string]formerUse

// These entries hold times, and no caller's key is spelt so. Pages from before the seal are void, and deletions
// from before the horizon are forgotten.
const formerSeal, formerHorizon = "#seal", "#"

const formerDeleted = 3 // the stage

type formerEntry struct {
	keylog.Entry
	use formerUse
	// count grows with each use of the key, and stage within a use.
	count uint64
	stage uint8
}

// Code implements the encoding.
func (e *formerEntry) Code(c *wire.Coder) {
	c.String(&e.Key, math.MaxUint8)
	c.Uint(&e.count)
	c.Uint(&e.use.Ticket)
	c.Uint(&e.Salt)
	c.Uint(&e.use.Stamp)
	if wire.Small(c, &e.stage, formerDeleted); e.stage == formerDeleted {
		return
	}
	c.Fixed(e.To[:])
	e.Digest.Code(c)
	if wire.Optional(c, &e.Receipt); e.Receipt == nil {
		c.Fixed(make([]byte, 96))
	}
}

type formerPage struct {
	epoch   uint64
	entries []formerEntry
}

func appendFormerPage(pages []formerPage, payload []byte) ([]formerPage, error) {
	var p formerPage
	err := wire.Decode(payload, wire.Func(func(c *wire.Coder) {
		c.Uint(new(uint64))
		c.Uint(new(uint64))
		c.Uint(&p.epoch)
		wire.List(c, &p.entries, mail.MaxPayload)
	}))
	if err != nil {
		return nil, keylog.FormatError(0, "to begin a new log, start it with a higher --key-log, such as 2: "+
			"it then sends its pending mail, and knows only the keys that are in its directory")
	}
	return append(pages, p), nil
}

// lastEntries returns what some pages say of each key.
func lastEntries(pages []formerPage) map[string]formerEntry {
	var seal uint64
	for _, p := range pages {
		for _, e := range p.entries {
			if e.Key == formerSeal {
				seal = max(seal, e.count)
			}
		}
	}
	last := map[string]formerEntry{}
	for _, p := range pages {
		for _, e := range p.entries {
			old, known := last[e.Key]
			later := cmp.Or(cmp.Compare(e.count, old.count), cmp.Compare(e.stage, old.stage)) > 0
			if p.epoch >= seal && (later || !known) {
				last[e.Key] = e
			}
		}
	}
	return last
}

// convert merges what some pages say as one page of edition 0, in the term before all others. Cleaning writes it anew.
// The pages of a later format must have been merged, since a key that they have may have been used again.
func (pending formerUses) convert(pages []formerPage, keys *keylog.Set) {
	if len(pages) == 0 {
		return
	}
	last, p := lastEntries(pages), keylog.Page{Kind: keylog.Whole}
	var deleted []string
	for key, e := range last {
		use := pending[key]
		_, repeat := last[fmt.Sprintf("#%x", use.Ticket)] // that entry says that the ticket is done with
		usedAgain := use.Stamp > e.use.Stamp && use.Ticket != e.use.Ticket && !repeat
		switch _, stage := keys.Get(key); {
		case stage != keylog.Free:
		case key == formerHorizon: // kept for good, since a backup from before it can come at any time
			receipt := &keylog.Receipt{Verified: time.UnixMilli(0)}
			p.Entries = append(p.Entries, keylog.Entry{Key: key, Salt: e.count, Receipt: receipt})
		case e.stage != formerDeleted:
			p.Entries = append(p.Entries, e.Entry)
		case !usedAgain:
			deleted = append(deleted, key)
		}
	}
	p.Spent = keylog.BlocksOf(deleted)
	keys.Merge(p, p.Term.Stream)
}

// doubted returns the keys that another copy may have used and deleted so long ago that the log has forgotten it.
func (pending formerUses) doubted(keys *keylog.Set) (doubted []string) {
	horizon, _ := keys.Get(formerHorizon)
	for key, use := range pending {
		if _, stage := keys.Get(key); stage == keylog.Free && use.Stamp <= horizon.Salt {
			doubted = append(doubted, key)
		}
	}
	return doubted
}

// migrateReposts takes in the posts of keys that were pending. One is a message only if that record has gone since.
func migrateReposts(tx *boltfile.Tx) error {
	type repost struct {
		Record oldRecord
		Posts  []formerUse
	}
	reposts, err := tx.CreateBucketIfNotExists([]byte("reposts"))
	if err != nil {
		return err
	}
	var records []*oldRecord
	err = reposts.ForEach(func(_, value []byte) error {
		var p repost
		err := json.Unmarshal(value, &p)
		for _, use := range p.Posts {
			p.Record.formerUse = use
		}
		records = append(records, &p.Record)
		return err
	})
	for _, r := range records {
		old, failure := readOld(tx, []byte(r.Key))
		if failure == nil && (old == nil || old.State == refused.String()) {
			failure = enqueueOld(tx, r)
		}
		err = errors.Join(err, failure, reposts.Delete([]byte(r.Key)))
	}
	return err
}
