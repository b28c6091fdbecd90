package repair

import (
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/quorum"
)

// Weigh returns what it would cost a holder of one tree to copy another, in the allowance's
// weight. This node must hold both. It returns more than a limit as soon as it has passed that.
func (s *States) Weigh(root, base quorum.Hash, limit int64) (total int64) {
	whole := s.trees.Compare(base, root, merkle.Everything, func(d merkle.Difference) bool {
		from, _ := stream.ParseRecord(d.Key, d.From)
		to, _ := stream.ParseRecord(d.Key, d.To)
		total += s.weighRecord(to, from)
		return total <= limit
	})
	if !whole {
		return limit + 1
	}
	return total
}

// DiskFull reports whether the disk itself has no room for new mail.
func (s *States) DiskFull() bool { return s.space.DiskFull }

// Overfills reports whether a tree has much more beyond another than the disk has room for. This node must hold both.
func (s *States) Overfills(root, base quorum.Hash) bool {
	left, short := s.space.Left()
	limit := max(left, allowance.Window)
	return short && s.Weigh(root, base, limit) > limit
}

// weighRecord is Weigh for one record. It reads no more bodies than a throttle could admit, and takes those for
// typical.
func (s *States) weighRecord(to, from *stream.Record) int64 {
	after := max(to.Released.Number, from.Head.Number)
	if to.Head.Number == from.Head.Number && to.Head != from.Head {
		after = to.Released.Number // it is another branch
	}
	if to.Head.Number <= after && to.Forked && !from.Forked {
		return allowance.Record
	} else if to.Head.Number <= after {
		return allowance.Unit
	}
	page := s.ledger.Bodies.Page(to.Slot(), to.Head, after, allowance.Window)
	each := allowance.Weigh(page) / int64(max(len(page), 1))
	return allowance.Record + each*int64(min(to.Head.Number-after, 1<<32))
}
