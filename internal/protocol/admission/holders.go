package admission

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// holders says which account keeps each node's latest ticket, so that a node gets that back at any address.
type holders map[quorum.PublicKey]holding

type holding struct {
	ip      ticket.IP
	expires int64 // in Unix milliseconds
}

func (h holders) add(claim ticket.Claim) {
	if expires := claim.Expires.UnixMilli(); expires > h[claim.Node].expires {
		h[claim.Node] = holding{claim.IP, expires}
	}
}

func (h holders) forgetExpired(now time.Time) {
	maps.DeleteFunc(h, func(_ quorum.PublicKey, held holding) bool { return held.expires <= now.UnixMilli() })
}

// index returns the holders. The first call reads them from the accounts.
func (s *Issuer) index() holders {
	if s.holders != nil {
		return s.holders
	}
	s.holders = holders{}
	first := kv.Key(kv.Accounts)
	s.env.Store.Scan(first, kv.Beyond(first), func(_, value []byte) bool {
		var account ticket.Account
		if wire.Decode(value, &account) == nil {
			for _, kept := range account.Kept {
				s.holders.add(kept.Claim)
			}
		}
		return true
	})
	return s.holders
}

// held returns the claim of the latest ticket that this anchor keeps for a node.
func (s *Issuer) held(node quorum.PublicKey) (ticket.Claim, bool) {
	var account ticket.Account
	if held, ok := s.index()[node]; ok {
		kv.Load(s.env.Store, accountKey(held.ip), &account)
	}
	account.Spent = nil
	return account.Paid(node)
}
