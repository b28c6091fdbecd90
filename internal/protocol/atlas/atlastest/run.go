package atlastest

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/timer"
)

// Run ends the node's turn, lets some time pass, and returns what the node has sent. None of that arrives.
func (n Node) Run(t testing.TB, d time.Duration) []Sent {
	t.Helper()
	sent := n.Flush(t)
	for end := n.Now.Add(d); n.Now.Before(end); {
		n.Now = timer.Earlier(n.Now.Add(100*time.Millisecond), end)
		sent = append(sent, n.Flush(t)...)
	}
	return sent
}

// All returns the messages of one kind, to whomever they were sent.
func All[M peer.Message](sent []Sent) (messages []M) {
	for _, s := range sent {
		if m, ok := s.Message.(M); ok {
			messages = append(messages, m)
		}
	}
	return messages
}
