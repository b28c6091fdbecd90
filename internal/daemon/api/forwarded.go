package api

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/quorum"
)

// Anybody can pose as a forwarder, so all that one brings is charged to its own host, as its own calls would be.
// It also names the host of each client. That word only ever takes away: it puts the call under two shares besides.
//
//   - The forwarder's share is divided among the clients that it names, so that none can use up what the others need.
//   - The client's share is divided among the forwarders that name it, so that many bring it no more than one.
//
// Only a forwarder on the node's own machine is believed. No other's word touches what a host may do directly.

const (
	// clientHeader is where a forwarder names its client's host.
	clientHeader = "Lanternet-Client"
	// shareBudget fits a whole window of messages, and leaves a forwarder's host some room for idle connections.
	shareBudget = 10 << 20
	// A share has one part in shareParts of the work that a host may have.
	shareParts = 2
	// It has half a host's rate of new streams too, and each account in it a quarter of the burst.
	shareStreamEvery, shareStreamBurst = 400 * time.Millisecond, 25
	// Each account has a burst of its own. So beyond so many forwarders of one client, the rest have one account.
	shareForwarders = 4
	// A share is forgotten after shareTime without calls, which is longer than any debt. There are at most maxShares.
	shareTime = time.Minute
	maxShares = 4096
)

// share is an allowance that some hosts divide equally. The guard's lock guards it.
type share struct {
	memory     *quota.Pool[quota.Host]
	work       quota.Work[quota.Host]
	streams    *quota.Meter[quota.Host]
	forwarders []quota.Host // of a client's share, those with an account of their own
	used       time.Time
	place      quota.Hold // among all shares
}

type shareName struct {
	host      quota.Host
	forwarder bool
}

// part is one lease's account in a share.
type part struct {
	*share
	account quota.Host
	hold    quota.Hold
}

type shares struct {
	named map[shareName]*share
	room  *quota.Pool[quota.Host] // by the forwarder that made each
	swept time.Time
}

// parts returns the parts for a call that a forwarder brings, or false if it has named too many clients.
func (ss *shares) parts(now time.Time, forwarder, client quota.Host) ([]part, bool) {
	ss.sweep(now)
	theirs := ss.open(now, shareName{client, false}, forwarder)
	if theirs == nil {
		return nil, false
	}
	if len(theirs.forwarders) < shareForwarders && !slices.Contains(theirs.forwarders, forwarder) {
		theirs.forwarders = append(theirs.forwarders, forwarder)
	}
	parts := []part{{share: theirs}}
	if slices.Contains(theirs.forwarders, forwarder) {
		parts[0].account = forwarder
	}
	its := ss.open(now, shareName{forwarder, true}, forwarder)
	return append(parts, part{share: its, account: client}), its != nil
}

func (ss *shares) open(now time.Time, name shareName, by quota.Host) *share {
	s := ss.named[name]
	if s == nil {
		s = &share{
			memory: quota.NewPool[quota.Host](shareBudget, shareBudget, hostFloor), work: quota.NewWork[quota.Host](),
			streams: quota.NewMeter[quota.Host](shareStreamEvery, shareStreamBurst, 1),
		}
		s.place.Evicted = func() { delete(ss.named, name) }
		if !ss.room.Take(by, &s.place, 1) {
			return nil
		}
		ss.named[name] = s
	}
	s.used = now
	return s
}

func (ss *shares) sweep(now time.Time) {
	if now.Sub(ss.swept) < shareTime {
		return
	}
	ss.swept = now
	for name, s := range ss.named {
		if now.Sub(s.used) > shareTime && s.memory.Used() == 0 {
			ss.room.Release(&s.place)
			delete(ss.named, name)
		}
	}
}

type partsKey struct{}

// Forwarded serves a backend to other nodes, which forward their clients' calls. It forwards nothing further.
func (g *Guard) Forwarded(backend Backend, secret *quorum.Secret) http.Handler {
	handler := g.handler(server{backend, secret})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch forwarder, client := quota.HostOf(r.RemoteAddr), quota.HostOf(r.Header.Get(clientHeader)); {
		case client.Local(): // it may be a proxy for everyone, which is the business of the forwarder's machine
		case forwarder.Local(): // this machine has no limits, which the client must not inherit
			r = r.WithContext(r.Context())
			r.RemoteAddr = client.Address()
		default:
			g.mu.Lock()
			parts, ok := g.shares.parts(time.Now(), forwarder, client)
			g.mu.Unlock()
			if !ok {
				http.Error(w, "this address forwards for too many others", http.StatusServiceUnavailable)
				return
			}
			r = r.WithContext(context.WithValue(r.Context(), partsKey{}, parts))
		}
		handler.ServeHTTP(w, r)
	})
}

// Attribute tells the shares of a forwarded call of some work that its host has been charged for.
func Attribute(ctx context.Context, work time.Duration) {
	if l, ok := ctx.Value(leaseKey{}).(*lease); ok {
		l.chargeShares(work)
	}
}

func (l *lease) chargeShares(work time.Duration) (wait time.Duration) {
	if len(l.parts) == 0 {
		return 0
	}
	l.guard.mu.Lock()
	defer l.guard.mu.Unlock()
	now := time.Now()
	for i := range l.parts {
		p := &l.parts[i]
		p.work.Charge(now, p.account, shareParts*work)
		p.used, wait = now, max(wait, p.work.Wait(now, p.account))
	}
	return wait
}

// takeShares adds to a lease's holds in all its shares, or in none. It is called with the guard's lock held.
func (l *lease) takeShares(n int) bool {
	for i := range l.parts {
		p := &l.parts[i]
		if p.hold.Evicted = l.hold.Evicted; !p.memory.Take(p.account, &p.hold, n) {
			giveShares(l.parts[:i], n)
			return false
		}
	}
	return true
}

func giveShares(parts []part, n int) {
	for i := range parts {
		parts[i].memory.Give(&parts[i].hold, n)
	}
}

// takeConnection charges the shares for the connection that a forwarded request has to itself. Its host has paid for that already.
func (l *lease) takeConnection() bool {
	l.guard.mu.Lock()
	defer l.guard.mu.Unlock()
	return l.takeShares(connectionCost)
}

// awaitStream holds up a forwarded call that opens a stream, since the protocol rations those by the forwarder's host.
// It pays only when it goes ahead, or calls that are given up would leave a debt.
func awaitStream(ctx context.Context) error {
	l := ctx.Value(leaseKey{}).(*lease)
	for len(l.parts) > 0 {
		l.guard.mu.Lock()
		now := time.Now()
		wait := slices.ContainsFunc(l.parts, func(p part) bool { return p.streams.Wait(now, p.account) > 0 })
		for i := 0; i < len(l.parts) && !wait; i++ {
			l.parts[i].streams.Charge(now, l.parts[i].account, 1)
		}
		l.guard.mu.Unlock()
		if !wait {
			break
		}
		if err := sleep(ctx, shareStreamEvery); err != nil {
			return err
		}
	}
	return nil
}
