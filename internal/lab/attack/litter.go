package attack

import (
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

const (
	// maxLitter is how many forks a litterer makes. Their messages come to 8 MiB.
	maxLitter = 64
	// phantoms is how many acknowledgements a phantom sends at each tick.
	phantoms = 32
)

// litterer fills its fellows' disks with evidence of forks, each between two messages of the largest size.
// Nobody can ever deliver or acknowledge those.
type litterer struct {
	*agent
	made int
}

func (l *litterer) tick() {
	if l.made == maxLitter || !l.seated() {
		return
	}
	l.made++
	own := l.own()
	fork := peer.Item{Update: stream.Update{Stream: l.open(own.Prefix, l.within(own.Prefix))}}
	for version := range 2 {
		var rival mail.Message
		rival, fork.Position = mail.NewMessage(l.net, l.sender(own.Prefix), fork.Stream, mail.Position{}, make([]byte, mail.MaxPayload-version))
		fork.Rivals = append(fork.Rivals, mail.Headers(rival)...)
	}
	l.sendAll("forks", own.Members, &peer.Propose{Key: own.Ref, Items: []peer.Item{fork}})
}

// phantom is a recipient that acknowledges streams which never existed, both through its own node and straight to the others.
type phantom struct{ *agent }

func (p phantom) tick() {
	if !p.seated() {
		return
	}
	own := p.own()
	recipient := p.sender(own.Prefix)
	acks := make([]mail.Ack, phantoms)
	for i := range acks {
		name := p.open(own.Prefix, mail.AddressOf(recipient.Public()))
		acks[i] = mail.NewAck(p.net, recipient, name, mail.Position{Number: 1 + uint64(i), Hash: p.junk()})
	}
	if p.oneIn(2) {
		p.count("acknowledgements")
		p.consult(call.Acknowledge{Acks: acks}, func(call.Event) {})
		return
	}
	releases := make([]peer.Message, len(acks))
	for i := range acks {
		releases[i] = &peer.Release{Update: stream.Update{Box: mail.Inbox, Stream: acks[i].Stream, Evidence: stream.Evidence{Ack: &acks[i]}}}
	}
	p.sendAll("acknowledgements", own.Members, releases...)
}
