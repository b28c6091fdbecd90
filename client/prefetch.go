package client

import (
	"context"
	"time"

	"github.com/lanternet/lanternet/address"
)

// prefetch is a fetch of the recipient's chain that runs while a message is on its way. A key
// that has expired cannot sign the receipt, so there is no need to wait and see. It may be nil.
type prefetch struct {
	done  chan struct{}
	spent cost
}

// prefetch starts one if the client has no live key for an address. If it fails, the receipt's own fetch follows.
func (t *trust) prefetch(ctx context.Context, from *member, target address.Address) *prefetch {
	head := t.headOf(target)
	if head.Live(t.c.network, time.Now()) {
		return nil
	}
	p := &prefetch{done: make(chan struct{})}
	go func() {
		defer close(p.done)
		_ = t.share(ctx, from, head.Prefix, target, &p.spent)
	}()
	return p
}

func (p *prefetch) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

func (p *prefetch) wait() {
	if p != nil {
		<-p.done
	}
}

// charge moves what a finished prefetch cost to a delivery.
func (p *prefetch) charge(to *cost) {
	if p != nil && !p.running() {
		to.links, to.bytes, p.spent = to.links+p.spent.links, to.bytes+p.spent.bytes, cost{}
	}
}
