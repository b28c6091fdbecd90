package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
)

// A post of a pending key is answered without the network. It is most likely a repeat, but another copy of the gateway may have deleted
// the key, and then it is a new use. So it is saved with a ticket of its own, until the next reading of the log tells the two apart.
// The ticket of a repeat is logged as spent before this gateway can delete the key, so that no older copy takes it for a new use.

// maxPosts is how many posts of one key are saved so. The next waits for the log.
const maxPosts = 256

// repost is the posts of one key that the log has yet to judge.
type repost struct {
	Record record // which they would make, but for what a post has
	Posts  []post
}

// post is what tells one use of a key from others.
type post struct{ Ticket, Stamp, Place uint64 }

func (p *repost) record(at int) *record {
	r := p.Record
	r.Ticket, r.Stamp, r.Place = p.Posts[at].Ticket, p.Posts[at].Stamp, p.Posts[at].Place
	return &r
}

func readRepost(tx *boltfile.Tx, key string) (p repost, err error) {
	if value := tx.Bucket(repostBucket).Get([]byte(key)); value != nil {
		err = json.Unmarshal(value, &p)
	}
	return p, err
}

func addRepost(tx *boltfile.Tx, r *record) error {
	p, err := readRepost(tx, r.Key)
	p.Record, p.Posts = *r, append(p.Posts, post{r.Ticket, r.Stamp, r.Place})
	return cmp.Or(err, put(tx.Bucket(repostBucket), []byte(r.Key), &p))
}

// dropPosts takes away the posts that have been judged, and leaves any that have come since.
func dropPosts(tx *boltfile.Tx, judged *repost) error {
	key := judged.Record.Key
	p, err := readRepost(tx, key)
	if err != nil {
		return err
	}
	if p.Posts = p.Posts[len(judged.Posts):]; len(p.Posts) == 0 {
		return tx.Bucket(repostBucket).Delete([]byte(key))
	}
	return put(tx.Bucket(repostBucket), []byte(key), &p)
}

func eachRepost(tx *boltfile.Tx, do func(*repost)) error {
	return tx.Bucket(repostBucket).ForEach(func(key, _ []byte) error {
		p, err := readRepost(tx, string(key))
		do(&p)
		return err
	})
}

func (j *journal) reposts() (all []*repost, err error) {
	err = j.db.View(func(tx *boltfile.Tx) error { return eachRepost(tx, func(p *repost) { all = append(all, p) }) })
	return all, err
}

// renewal is a repost that has turned out to use its key anew.
type renewal struct {
	*repost
	record *record
}

// judge settles reposts that were saved before the log was last read.
func (g *Gateway) judge(ctx context.Context, reposts []*repost) error {
	var spent []entry
	var repeats []*repost
	var renewals []renewal
	for _, p := range reposts {
		old, err := g.journal.stored(p.Record.Key)
		if err != nil && !errors.Is(err, errNoSuchKey) {
			return g.mustSave(err)
		}
		at := -1
		if err != nil || old.State == refused || g.keys.gone(old) || old.State == pending && g.keys.doubts(old) {
			at = g.keys.firstUse(p)
		}
		e, _ := g.keys.get(p.Record.Key)
		for i, post := range p.Posts {
			if i != at && post.Ticket != e.Ticket {
				spent = append(spent, spentEntry(post.Ticket, g.journal.stamp()))
			}
		}
		if at < 0 {
			repeats = append(repeats, p)
			continue
		}
		if renewals = append(renewals, renewal{p, p.record(at)}); err == nil && old.State == pending {
			spent = append(spent, spentEntry(old.Ticket, g.journal.stamp()))
		}
	}
	if err := g.keys.write(ctx, spent); err != nil {
		return err
	}
	slices.SortFunc(renewals, func(a, b renewal) int { return cmp.Compare(a.record.Place, b.record.Place) })
	for _, r := range renewals {
		if err := g.renew(r); err != nil {
			return err
		}
	}
	return g.mustSave(g.journal.dropRepeats(repeats))
}

// firstUse finds the post that makes a message, where the last use of its key is over, or -1. It prefers one that is surely not from before that.
func (l *keyLog) firstUse(p *repost) int {
	at := -1
	for i, post := range p.Posts {
		switch {
		case l.spent(post.Ticket):
		case !l.doubts(p.record(i)):
			return i
		case at < 0:
			at = i
		}
	}
	return at
}

func (j *journal) dropRepeats(repeats []*repost) error {
	if len(repeats) == 0 {
		return nil
	}
	return j.change(func(tx *boltfile.Tx) (err error) {
		for _, p := range repeats {
			err = errors.Join(err, dropPosts(tx, p))
		}
		return err
	})
}

// renew gives the new use of a key its place. The messages behind that are still held, so they are signed anew after it.
func (g *Gateway) renew(r renewal) error {
	to := r.record.To
	defer g.takeTurn(to)()
	next, err := g.journal.behind(r.record)
	if err != nil {
		return g.mustSave(err)
	}
	var withdrawn []*client.Sending
	if value, ok := g.sendings.Load(next); ok {
		if withdrawn, err = value.(*client.Sending).Withdraw(); err != nil {
			return err
		}
	}
	records, err := g.journal.renew(r, len(withdrawn)+len(g.turnOf(to).unsent[to]))
	if err != nil {
		return g.mustSave(err)
	}
	return g.handOn(to, records)
}

// behind returns the key of the first pending record that comes after a place in its recipient's queue, if there is one.
func (j *journal) behind(r *record) (key string, err error) {
	err = j.db.View(func(tx *boltfile.Tx) error {
		if keys := queued(tx, r.To, r.Place); len(keys) > 0 {
			key = keys[0]
		}
		return nil
	})
	return key, err
}

// renew saves the record of a renewal among the last of its recipient's queue, which the client does not have, and returns them all.
// An earlier record that is pending keeps its place, under the name of its spent ticket.
func (j *journal) renew(renewal renewal, count int) (last []*record, err error) {
	err = j.change(func(tx *boltfile.Tx) error {
		r, queues := renewal.record, tx.Bucket(queueBucket)
		switch old, err := read(tx, []byte(r.Key)); {
		case errors.Is(err, errNoSuchKey):
		case err != nil:
			return err
		case old.State == pending:
			old.Key = spentKey(old.Ticket)
			if err := enqueue(tx, old); err != nil {
				return err
			}
		}
		if len(queued(tx, r.To, r.Place)) > count { // one has ended by itself
			if r.Place, err = queues.NextSequence(); err != nil {
				return err
			}
		}
		if err := errors.Join(enqueue(tx, r), dropPosts(tx, renewal.repost)); err != nil {
			return err
		}
		last, err = lastQueued(tx, r.To, count+1)
		return err
	})
	return last, err
}
