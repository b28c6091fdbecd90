package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/quorum"
)

// errand is done at one member.
type errand[T any] func(context.Context, *visit) (T, error)

// enough takes the results of errands under one key, and says when no more are needed.
type enough[T any] func(from quorum.PublicKey, result T) bool

// byQuorum takes results until a quorum has given one each.
func byQuorum[T any](take func(T)) func(quorum.Roster) enough[T] {
	return func(roster quorum.Roster) enough[T] {
		through := map[quorum.PublicKey]bool{}
		return func(from quorum.PublicKey, result T) bool {
			take(result)
			through[from] = true
			return len(through) >= roster.Quorum()
		}
	}
}

// atMembers does something at all the members of a client's section, again and again until the results under one key
// are enough. A round has a limit, or hostile members could keep it open while an honest one that failed is not asked
// again. An errand outlasts its round, since a listing may be long. The limit doubles, so that repeats leave the line
// to such errands.
func atMembers[T any](ctx context.Context, c *Client, do errand[T], start func(quorum.Roster) enough[T]) error {
	var all *errands[T]
	for limit := 2 * clientcore.PageTime; ; {
		key, census, err := c.census(ctx, c.Identity().Address())
		if err != nil {
			return err
		}
		if all == nil || key.Ref != all.key {
			if all != nil {
				all.stop()
			}
			all = newErrands(ctx, key, do, start(key.Roster))
			defer all.stop()
		}
		began := time.Now()
		err = all.round(census, time.After(limit))
		if err == nil {
			return nil
		}
		if time.Since(began) >= limit {
			limit *= 2
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}

// errands are those under one key. A member has at most one at a time.
type errands[T any] struct {
	ctx      context.Context
	stop     context.CancelFunc
	key      chain.Ref
	do       errand[T]
	take     enough[T]
	running  map[quorum.PublicKey]bool
	outcomes chan errandOutcome[T]
	headway  *headway
}

type errandOutcome[T any] struct {
	from   quorum.PublicKey
	result T
	err    error
}

func newErrands[T any](ctx context.Context, key chain.Trusted, do errand[T], take enough[T]) *errands[T] {
	ctx, stop := context.WithCancel(ctx)
	return &errands[T]{
		ctx: ctx, stop: stop, key: key.Ref, do: do, take: take,
		running: map[quorum.PublicKey]bool{}, outcomes: make(chan errandOutcome[T], len(key.Roster)),
		headway: &headway{witnesses: key.Roster.Witnesses(), steps: map[quorum.PublicKey]int{}},
	}
}

// round starts an errand at each member that has none. Until its limit it hears all the members out, since the last
// may be the one to show that the section has changed.
func (e *errands[T]) round(census *chain.Census, limit <-chan time.Time) error {
	for _, member := range census.Members {
		if e.running[member.Key] {
			continue
		}
		e.running[member.Key] = true
		go func() {
			result, err := e.do(e.ctx, &visit{key: e.key, member: member.Contact, headway: e.headway})
			e.outcomes <- errandOutcome[T]{member.Key, result, err}
		}()
	}
	err := errors.New("they do not agree")
	for len(e.running) > 0 {
		select {
		case o := <-e.outcomes:
			delete(e.running, o.from)
			if o.err != nil {
				err = o.err
			} else if e.take(o.from, o.result) {
				return nil
			}
		case <-limit:
			return errors.New("too few members of the section have answered")
		}
	}
	return fmt.Errorf("too few members of the section agree: %w", err)
}
