package client

import (
	"context"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/quorum"
)

// visit is one errand at a member that is to serve under a key.
type visit struct {
	key     chain.Ref
	member  chain.Contact
	steps   int
	headway *headway
}

// stepped notes a page or a batch that is through, and gives the caller more time if that is progress.
func (v *visit) stepped(ctx context.Context) {
	v.steps++
	if v.headway.advance(v.member.Key, v.steps) {
		patience.Renew(ctx, 0)
	}
}

// headway is the most steps that each member has come in one errand.
type headway struct {
	witnesses int
	mu        sync.Mutex
	steps     map[quorum.PublicKey]int
}

// advance notes a step, and reports whether it is progress: it is new for its member, and an honest member has taken
// the step before it. So neither repeats nor a listing without end can keep a caller waiting.
func (h *headway) advance(member quorum.PublicKey, step int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if step <= h.steps[member] {
		return false
	}
	h.steps[member] = step
	near := 0
	for _, steps := range h.steps {
		if steps >= step-1 {
			near++
		}
	}
	return near >= h.witnesses
}

// laneEvery is how often the first call that waits for a lane looks for room.
const laneEvery = 10 * time.Millisecond

// lane is one direction of the client's line, on which the large calls of errands take turns.
type lane struct {
	first chan struct{} // holds an element for the call that is next. The others queue to send theirs
	mu    sync.Mutex
	pacer clientcore.Pacer
}

func newLane() *lane { return &lane{first: make(chan struct{}, 1)} }

// carry makes a call of at most so many bytes, in its turn and within a limit. The call returns how many it had.
func (l *lane) carry(ctx context.Context, most int, call func(context.Context) (int, error)) error {
	t, err := l.begin(ctx, most)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, clientcore.PageTime+t.Allowed)
	defer cancel()
	bytes, err := call(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	t.End()
	if err == nil {
		l.pacer.Measure(time.Now(), t, bytes)
	}
	return err
}

func (l *lane) begin(ctx context.Context, bytes int) (*clientcore.Transfer, error) {
	select {
	case l.first <- struct{}{}:
		defer func() { <-l.first }()
	case <-ctx.Done():
	}
	for ; ctx.Err() == nil; time.Sleep(laneEvery) {
		if t := l.tryBegin(bytes); t != nil {
			return t, nil
		}
	}
	return nil, context.Cause(ctx)
}

func (l *lane) tryBegin(bytes int) *clientcore.Transfer {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.pacer.HasRoom(time.Now()) {
		return nil
	}
	return l.pacer.Begin(time.Now(), bytes)
}
