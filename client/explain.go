package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// Explanation is one member's word for what a message waits for. Nothing in it is verified.
type Explanation struct {
	Member quorum.PublicKey
	Step   string // one of those in docs/api.md
	Text   string // for people
}

// Explain asks where a message that has no receipt is, and why. It asks the last member that was
// given the message and answers, and then that member's leader if it knows more. It changes nothing.
func (s *Sending) Explain(ctx context.Context) ([]Explanation, error) {
	d := s.stream.c.driver
	d.mu.Lock()
	called := s.stream.stream.Called()
	d.mu.Unlock()
	err := s.stream.explain(errors.New("no member has it at present: it waits in the client for its turn"))
	for _, member := range called {
		var first Explanation
		var leader *chain.Contact
		if first, leader, err = s.askWhere(ctx, member); err != nil {
			continue
		}
		if leader == nil {
			return []Explanation{first}, nil
		}
		second, _, err := s.askWhere(ctx, *leader)
		if err != nil {
			return []Explanation{first}, err
		}
		return []Explanation{first, second}, nil
	}
	return nil, err
}

// askWhere returns one member's explanation, and the member that it says knows more, if any.
func (s *Sending) askWhere(ctx context.Context, member chain.Contact) (Explanation, *chain.Contact, error) {
	ctx, cancel := context.WithTimeout(ctx, countTime)
	defer cancel()
	d := s.stream.c.driver
	d.mu.Lock()
	d.turn() // so that the pass has the right time
	request := s.stream.stream.Question(member.Key, s.current.Position.Number)
	d.mu.Unlock()
	answer, err := d.reach(d.home, member).Explain(ctx, request)
	if err != nil {
		return Explanation{}, nil, fmt.Errorf("member %.8s does not say: %w", member.Key, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return Explanation{member.Key, string(answer.Step), answer.Text}, d.machine.Member(answer.Leader), nil
}
