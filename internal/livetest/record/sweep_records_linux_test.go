package record

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/lanternet/lanternet/client"
)

// recordsPage is small, so that a listing has many pages.
const recordsPage = 7

type sentRecord struct{ State, ID string }

// checkRecords holds what a device says of its sent messages against what it was told, and what has arrived.
func (d *device) checkRecords() {
	delivered := map[string]bool{}
	for _, r := range d.demand(order{Do: listRecords}).Records {
		switch {
		case r.State == "delivered" && !delivered[r.ID]:
			delivered[r.ID] = true
		case r.State == "withdrawn", r.State == "unknown" && d.restored:
		default:
			d.wrong(d.actor, "its %s has a record that is repeated, or has not ended well: %+v", d.kind, r)
		}
	}
	d.mu.Lock()
	for _, m := range d.messages {
		if m.id != "" && !delivered[m.id] {
			d.wrong(d.actor, "its %s has no record of the receipt of %v", d.kind, m.label)
		}
	}
	d.mu.Unlock()
	for id := range delivered {
		if !until(deadline, func() bool { return d.hasArrived(id) }) {
			d.wrong(d.actor, "its %s records %s as delivered, which nobody has read", d.kind, id)
			return
		}
	}
}

func (c *cast) hasArrived(id string) bool {
	_, arrived := c.arrived.Load(id)
	if !arrived {
		c.deadJobs() // which notes their IDs
	}
	return arrived
}

func (p *puppet) records() (records []sentRecord, err error) {
	for query := (client.Query{Limit: recordsPage}); ; {
		page, err := p.Records.List(query)
		for _, r := range page.Records {
			records = append(records, sentRecord{fmt.Sprint(r.State), fmt.Sprintf("%x", [32]byte(r.ID))})
		}
		if query.Before = page.Next; page.Next == 0 {
			return records, err
		}
	}
}

// listRecords first waits for the keys that were posted again, which a restored gateway rightly lists as pending.
func (g *gatewayUser) listRecords() {
	for g.unanswered.Load() > 0 {
		if !pause(g.ctx, 50*time.Millisecond) {
			return
		}
	}
	answer := report{What: done}
	for before := ""; before != "&before="; {
		status, body := g.call(http.MethodGet, fmt.Sprint("messages?limit=", recordsPage, before), nil)
		if g.excuseStatus(status, body, http.StatusOK); status != http.StatusOK {
			return
		}
		var page struct {
			Next     string
			Messages []struct {
				State   string
				Receipt struct{ ID string }
			}
		}
		must(0, json.Unmarshal(body, &page))
		for _, m := range page.Messages {
			answer.Records = append(answer.Records, sentRecord{m.State, m.Receipt.ID})
		}
		before = "&before=" + page.Next
	}
	g.hear(answer)
}
