package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A frame's signatures are checked in one batch, and neither a good nor a bad one may rub off on another.
func TestAReceiptInAFrameOfOthersIsJudgedByItself(t *testing.T) {
	t.Parallel()
	founders := newNetwork(t, 1)
	judgeReceiptsInFrames(t, founders, "under the plain sum of founders' keys", founders.formerly().Summed())
	joiners := newNetwork(t, 1)
	joiners.restartUnder(joiners.formerly()) // where every member counts as having proved possession
	joiners.run(5 * time.Second)
	judgeReceiptsInFrames(t, joiners, "signed as a link would be", joiners.Domain)
}

// judgeReceiptsInFrames mixes good receipts with forged ones, of which one is signed in the wrong domain.
func judgeReceiptsInFrames(t *testing.T, w *network, wrongly string, wrong quorum.Domain) {
	victim, hostile := w.nodes[0], w.nodes[1].Key
	nonce := byte(0)
	propose := func() (writer, *peer.Propose) {
		nonce++
		s := w.writer(nonce)
		item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 10)}}
		item.Position = s.at
		return s, &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{item}}
	}
	type signing func(secrets []*quorum.Secret, digest quorum.Hash) quorum.Certificate
	release := func(sign signing) *peer.Release {
		s, proposal := propose()
		w.tell(victim, hostile, proposal)
		a := w.attest(mail.Inbox, &s)
		a.Certificate = sign(w.genesis.Secrets(w.genesis.Section(s.stream.Recipient).Key), a.Digest(w.Network))
		return &peer.Release{Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: a}}}
	}
	for name, forge := range map[string]signing{
		"of something else": func(s []*quorum.Secret, _ quorum.Hash) quorum.Certificate {
			return w.Summed().CertifyFor(s, quorum.Hash{})
		},
		"by too few": func(s []*quorum.Secret, digest quorum.Hash) quorum.Certificate {
			return w.Summed().CertifyFor(s[:2*len(s)/3], digest)
		},
		"by too few and an empty seat": func(s []*quorum.Secret, digest quorum.Hash) quorum.Certificate {
			certificate := w.Summed().CertifyFor(s[:2*len(s)/3], digest)
			certificate.Signers = certificate.Signers.With(len(s))
			return certificate
		},
		wrongly: wrong.CertifyFor,
	} {
		good, forged := release(w.Summed().CertifyFor), release(forge)
		_, proposal := propose()
		before := w.status(victim).Counters.Rejected
		held := w.status(victim).Bytes
		w.tell(victim, hostile, good, forged, proposal)
		// One message has gone, one has stayed, and one has come.
		if after := w.status(victim); after.Bytes != held || after.Counters.Rejected != before+1 {
			t.Errorf("%s: it went from %d bytes to %d, and rejected %d", name, held, after.Bytes, after.Counters.Rejected-before)
		}
	}
}
