package clientcore

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
)

// Members take an old stream that they lack for one that they have forgotten, and confirm its acknowledgement as far
// as the question's Reached. Otherwise a reader that returns late could never flush. But a reader can have a letter
// before most members do. So for as long as the key that attested a letter may live, the reader asks with a Reached of
// 0, and only an acknowledgement that is really stored counts. The letter counts as lacking from then on.

// expectRecording notes that a letter has been yielded, if members may take its stream for a forgotten one.
func (in *inbox) expectRecording(stream mail.Stream) {
	n := in.m.network
	until := chain.Millis(in.m.now.Add(n.Params.Lifetime))
	noted := until.Sub(in.lacking[stream]) < n.Params.Skew
	if stream.Before(mail.OldestKept(n, until)) && !noted && in.identity.Acking != AsNobody {
		in.setLacking(stream, until)
	}
}
