package gateway

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
)

// listed is a message as a page has it.
type listed struct {
	message
	Time      time.Time      `json:"time"`
	Ended     time.Time      `json:"ended,omitzero"`
	Envelope  *mail.Envelope `json:"envelope,omitempty"`
	Stamped   bool           `json:"stamped,omitempty"`
	Confirmed time.Time      `json:"confirmed,omitzero"`
}

// readQuery returns what a request selects.
func readQuery(r *http.Request) (q sent.Query, err error) {
	query := r.URL.Query()
	if q.Limit, err = numberIn(r, "limit", sent.UsualPage, 1, sent.MaxPage); err != nil {
		return q, err
	}
	if query.Has("to") {
		to, err := client.ParseIdentity(query.Get("to"))
		if err != nil {
			return q, badRequest("to: %w", err)
		}
		q.To = new(to.Address())
	}
	if query.Has("state") {
		for name := range strings.SplitSeq(query.Get("state"), ",") {
			state, err := sent.ParseState(name)
			if err != nil || state == sent.Withdrawn {
				return q, badRequest("state has %q, which is none of pending, delivered, refused and unknown", name)
			}
			q.States = append(q.States, state)
		}
	}
	if q.Before, _ = strconv.ParseUint(query.Get("before"), 10, 63); q.Before == 0 && query.Has("before") {
		return q, badRequest("before is %q, and not the next of an earlier page", query.Get("before"))
	}
	if q.Since, err = timeIn(query, "since"); err == nil {
		q.Until, err = timeIn(query, "until")
	}
	if query.Has("until") && q.Until.IsZero() { // which would select all
		q.Until = time.Unix(0, 0)
	}
	return q, err
}

// timeIn returns a parameter that is a time, or else zero.
func timeIn(query url.Values, name string) (t time.Time, err error) {
	if query.Has(name) && t.UnmarshalText([]byte(query.Get(name))) != nil {
		const text = "%s is %q, and not a time such as 2027-01-08T17:00:00Z; in a URL, write + as %%2B"
		return t, badRequest(text, name, query.Get(name))
	}
	return t, nil
}

// serveList answers with a page of the journal's records. It waits for no reading of the log.
func (v *keyView) serveList(w http.ResponseWriter, r *http.Request) error {
	q, err := readQuery(r)
	if err != nil {
		return err
	}
	records, next, err := v.list(q)
	if err != nil {
		return err
	}
	page := struct {
		Messages []listed `json:"messages"`
		Next     uint64   `json:"next,omitempty,string"`
	}{[]listed{}, next}
	for _, kept := range records {
		if kept.Key == "" {
			continue
		}
		known, err := recordOf(kept)
		if err != nil {
			return err
		}
		if v.mayList(known) && (q.States == nil || slices.Contains(q.States, known.State)) {
			page.Messages = append(page.Messages, listedOf(known))
		}
	}
	reply(w, http.StatusOK, page)
	return nil
}

// list returns a page of records. A delivery counts as pending until the log has it, so a query for those has it too.
func (v *keyView) list(q sent.Query) (records []*sent.Record, next uint64, err error) {
	unlogged := slices.Contains(q.States, pending) && !slices.Contains(q.States, delivered)
	if unlogged {
		if err := v.reconciler.recall(); err != nil {
			return nil, 0, err
		}
	}
	err = v.journal.view(func(b books) error {
		if records, next = b.List(q); !unlogged {
			return nil
		}
		for _, key := range v.reconciler.followed() { // a key is followed before its delivery is saved
			if kept := b.WithKey(key); kept != nil && kept.State == delivered && selects(&q, kept) {
				records = append(records, kept)
			}
		}
		return nil
	})
	slices.SortFunc(records, func(a, b *sent.Record) int { return cmp.Compare(b.Serial, a.Serial) })
	records = slices.CompactFunc(records, func(a, b *sent.Record) bool { return a.Serial == b.Serial })
	if len(records) > q.Limit {
		records, next = records[:q.Limit], records[q.Limit-1].Serial
	}
	return records, next, err
}

// selects reports whether a query has a record, if it has that one's state.
func selects(q *sent.Query, r *sent.Record) bool {
	inTime := !r.Time().Before(q.Since) && (q.Until.IsZero() || r.Time().Before(q.Until))
	inPage := q.Before == 0 || r.Serial < q.Before
	return inTime && inPage && (q.To == nil || *q.To == r.Address)
}

// mayList makes a record say what a GET of its key would, as far as the log is known. It is false for a spent key.
func (v *keyView) mayList(r *record) bool {
	e, stage := v.inLog(r.Key)
	switch {
	case !v.everLogged(r):
		r.State, r.Receipt = pending, nil
	case r.State == refused && stage == keylog.Claimed, r.State != pending && r.Receipt == nil && stage == keylog.Arrived:
		r.adopt(&e)
	}
	if r.Contested {
		r.Reason = errKeyInUse.Error()
	}
	return stage != keylog.Spent || r.State == pending
}

func listedOf(r *record) listed {
	kept := r.kept
	l := listed{message: messageOf(r), Time: kept.Time(), Envelope: kept.Envelope}
	if r.State != pending {
		l.Ended, l.Stamped = kept.Ended, kept.IsStamped()
	}
	if kept.Confirmation != nil {
		l.Confirmed = kept.Confirmation.Time
	}
	return l
}
