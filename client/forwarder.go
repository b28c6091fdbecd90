package client

import (
	"errors"
	"hash/maphash"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// forwarderTurn is for how long one node forwards a member's calls. It may be hostile, and drop them all.
const forwarderTurn = 15 * time.Second

var forwarderLots = maphash.MakeSeed()

// forwarder returns the URL of the node through which a member is to be called, or "" to call it directly.
//
// Most members that cannot be dialled are down, and forwarders would dial those in vain. So the client turns to
// forwarders only if it reaches less than a quorum of its section.
func (d *driver) forwarder(member chain.Contact) (via string) {
	section := d.section.Load()
	if d.via != "" || section == nil || !d.unreached(member.API) {
		return d.via
	}
	type lot struct {
		member, via string
		turn        int64
	}
	reached, best, turn := 0, uint64(0), time.Now().UnixNano()/int64(forwarderTurn)
	for _, url := range section.APIs {
		if !d.unreached(url) {
			reached++
		}
		drawn := maphash.Comparable(forwarderLots, lot{member.API, url, turn})
		if drawn >= best && d.pool(url).Connected(remote.BaseURL(url)) {
			via, best = url, drawn
		}
	}
	if reached >= section.Quorum || via == "" {
		return ""
	}
	d.pool(member.API).Connect(remote.BaseURL(member.API)) // so that its return is noticed
	return via
}

func (d *driver) unreached(url string) bool { return d.pool(url).Unreached(remote.BaseURL(url)) }

var errNotDialled = errors.New("the node takes no connection")

// watchDial is for a call that starts. If that has no time limit, it is ended once a forwarder would do better.
func (d *driver) watchDial(c *openCall) {
	url := c.To.API
	if d.unreached(url) {
		d.section.Store(d.machine.Listed())
	}
	connected := d.transport.carrier != nil || d.pool(url).Connected(remote.BaseURL(url))
	if connected || !clientcore.Streams(c.Request) || d.forwarder(c.To) != "" {
		return
	}
	time.AfterFunc(mux.DialTime, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.calls[c.ID] != c || d.ctx.Err() != nil {
			return
		}
		d.watchDial(c)
		if d.forwarder(c.To) != "" {
			d.hangUp(c)
			d.turn(clientcore.Answer{Call: c.ID, Err: errNotDialled})
		}
	})
}
