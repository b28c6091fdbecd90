package mail

import (
	"math"
	"time"

	"github.com/lanternet/lanternet/chain"
)

// KeepFor returns what Stream.Keep has for a duration, which it rounds up.
func KeepFor(d time.Duration) uint32 {
	return uint32(math.Ceil(min(max(d.Seconds(), 0), math.MaxUint32)))
}

// Expires returns the time until which a stream's unread mail is kept: by its sender's wish, or the network's limit if
// that is shorter. It is zero if the mail is kept until it is acknowledged. Mail that has yet to be delivered never expires.
func (s *Stream) Expires(n *chain.Network) time.Time {
	keep := s.Keep
	if most := KeepFor(n.Params.Keep); keep == 0 || most != 0 && most < keep {
		keep = most
	}
	if keep == 0 {
		return time.Time{}
	}
	return time.Unix(int64(s.Closes)+int64(keep), 0).UTC()
}

// ExpiredAt reports whether a stream's unread mail may be dropped at a time.
func (s *Stream) ExpiredAt(n *chain.Network, t time.Time) bool {
	expires := s.Expires(n)
	return !expires.IsZero() && expires.Before(t)
}
