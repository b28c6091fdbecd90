package client

import (
	"context"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// TransportOver returns a transport whose calls go to a carrier.
func TransportOver(carrier remote.Carrier) *Transport { return &Transport{carrier: carrier} }

// InterceptCommits puts a function in the place of the store's commits. Call it before the client has anything to save.
func (c *Client) InterceptCommits(through func(commit func() error) (doubtful bool, err error)) {
	c.store.write = func(db *boltfile.DB, w writes) (bool, error) {
		return through(func() error {
			_, err := c.store.transact(db, w)
			return err
		})
	}
}

// SealWithSeed encrypts as any sender can who has read docs/api.md.
func SealWithSeed(n *chain.Network, seed quorum.Hash, to Identity, stream mail.Stream, after mail.Position, plaintext []byte) []byte {
	sealed, err := encrypt(seed, to, secrecy.Info(n, stream, after), plaintext)
	if err != nil {
		panic(err)
	}
	return sealed
}

// PingNamed calls a URL as the client would if a node had named it.
func (c *Client) PingNamed(ctx context.Context, url string) error {
	_, err := askOnce(ctx, c.driver.reach(c.driver.home, chain.Contact{API: url}), call.Ping{})
	return err
}

// DropDeadList makes a new queue that of a device with its own key.
func (q *WorkQueue) DropDeadList() {
	q.config.Attempts = clientcore.Deathless
	q.policy, _ = clientcore.NewWorkQueue[*entry](q.config.Workers, q.config.Attempts, nil) // only records can fail
}

// SetRoom replaces the bound on a queue's memory. Call it before Run.
func (q *WorkQueue) SetRoom(jobs int64) { q.room = jobs * (clientcore.JobOverhead + 2) }
