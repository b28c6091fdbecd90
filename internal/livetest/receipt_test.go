package livetest

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

func onlyTheSender(l *live) {
	alice, bob, n := secretIn("01"), secretIn("11"), l.net.Network
	members, message := l.members(alice), l.sign(alice, bob, "1")[0]
	_, err := l.hand(members[0], message)
	l.check(err)
	remote, own := l.remote(members[0].API), mail.NewPass(n, alice, members[0].Key, time.Now())
	posing := mail.NewPass(n, bob, members[0].Key, time.Now())
	posing.Holder = alice.Public()
	for name, c := range map[string]struct {
		number uint64
		pass   mail.Pass
		want   error
	}{
		"delivered":                {1, own, nil},
		"never sent":               {2, own, mail.ErrGap},
		"with another's pass":      {1, mail.NewPass(n, bob, members[0].Key, time.Now()), mail.ErrSignature},
		"with a forged pass":       {1, posing, mail.ErrSignature},
		"with another node's pass": {1, mail.NewPass(n, alice, members[1].Key, time.Now()), mail.ErrSignature},
	} {
		question := call.Receipt{Stream: message.Stream, Number: c.number, Pass: c.pass}
		_, err := remote.Receipt(l.ctx, question)
		// For a timeout after it has begun to serve, a member will not say that it has never heard of a message.
		for errors.Is(err, mail.ErrPending) && errors.Is(c.want, mail.ErrGap) {
			time.Sleep(100 * time.Millisecond)
			_, err = remote.Receipt(l.ctx, question)
		}
		if !errors.Is(err, c.want) {
			l.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// keeper makes every member keep the receipt of one message, while it goes on answering all else.
type keeper struct {
	// certified is the answer that had the message's certificate. A member that is sent it again gives that in place of the receipt.
	certified atomic.Pointer[[]byte]
}

func (k *keeper) dial(ctx context.Context, network, address string) (net.Conn, error) {
	far, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	outer, inner := net.Pipe()
	go func() { _, _ = io.Copy(far, inner); _ = far.Close() }()
	go func() { _ = k.withhold(inner, bufio.NewReader(far)); _ = inner.Close() }()
	return outer, nil
}

func (k *keeper) withhold(out io.Writer, in *bufio.Reader) error {
	upgraded, err := http.ReadResponse(in, nil) //nolint:bodyclose // it has none
	if err != nil {
		return err
	}
	err = upgraded.Write(out)
	for accepted := map[uint64]bool{}; err == nil; {
		var frame pb.NodeFrame
		var event pb.SendResponse
		length, broken := mux.ReadLength(in, 8<<20)
		if broken != nil || mux.ReadFrame(in, length, &frame) != nil {
			return io.ErrUnexpectedEOF
		}
		if accepted[frame.GetCall()] {
			continue
		}
		// Of all responses, only those to Send have an outbox's attestation there, or an inbox's in the second field.
		var attestation mail.Attestation
		if proto.Unmarshal(frame.GetResponse(), &event) == nil && wire.Decode(cmp.Or(event.GetCertified(), event.GetAccepted()).GetAttestation(), &attestation) == nil {
			if accepted[frame.GetCall()] = attestation.Box == mail.Outbox; attestation.Box == mail.Outbox {
				k.certified.Store(new(slices.Clone(frame.GetResponse())))
			}
		} else if wire.Decode(event.GetDelivered().GetAttestation(), &attestation) == nil {
			frame = pb.NodeFrame{Call: frame.GetCall(), End: true, Error: "this member would give the receipt at once"}
			if certified := k.certified.Load(); certified != nil {
				frame, accepted[frame.GetCall()] = pb.NodeFrame{Call: frame.GetCall(), Response: *certified}, true
			}
		}
		_, err = out.Write(mux.Append(nil, &frame))
	}
	return err
}

func keptReceipt(l *live) {
	transport, bob := &client.Transport{DialContext: new(keeper).dial}, secretIn("00")
	l.Cleanup(transport.CloseIdleConnections)
	sender := l.open(client.Config{Secret: secretIn("11"), Resend: client.Never, Transport: transport})
	sending, err := sender.Send(l.ctx, client.IdentityOf(bob), []byte("kept"))
	l.check(err)
	delivery, err := sending.Delivered(l.ctx)
	l.check(err)
	if l.check(delivery.Receipt.Connects(l.net.Network)); len(delivery.Path) > 0 {
		l.Error("the receipt came through the member that carried the message")
	}
}
