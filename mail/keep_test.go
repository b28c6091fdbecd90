package mail_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
)

func TestMailIsKeptForTheShorterOfTwoTimes(t *testing.T) {
	const closes = 1000
	for _, c := range []struct{ sender, network, want time.Duration }{
		{0, 0, 0},
		{time.Hour, 0, time.Hour},
		{0, time.Hour, time.Hour},
		{time.Minute, time.Hour, time.Minute},
		{time.Hour, time.Minute, time.Minute},
		{time.Millisecond, 0, time.Second},
	} {
		n, s := new(chain.Network), mail.Stream{Closes: closes, Keep: mail.KeepFor(c.sender)}
		n.Params.Keep = c.network
		until := time.Unix(closes, 0).Add(c.want)
		if s.ExpiredAt(n, until) || s.ExpiredAt(n, until.Add(time.Millisecond)) != (c.want > 0) || s.Expires(n).IsZero() != (c.want == 0) {
			t.Errorf("%+v: it expires at %v", c, s.Expires(n))
		}
	}
}
