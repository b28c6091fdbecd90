package livetest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/api/pb"
	"github.com/lanternet/lanternet/internal/call"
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
		if _, err := remote.Receipt(l.ctx, call.Receipt{Stream: message.Stream, Number: c.number, Pass: c.pass}); !errors.Is(err, c.want) {
			l.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// keeper makes every member keep the receipts of what it is sent, while it goes on answering pings.
type keeper struct{ http.RoundTripper }

func (k keeper) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := k.RoundTripper.RoundTrip(r)
	if err != nil || !strings.HasSuffix(r.URL.Path, "/Send") {
		return response, err
	}
	defer response.Body.Close()
	// Connect frames an event as a byte of flags, a length and the protobuf.
	var head [5]byte
	if _, err := io.ReadFull(response.Body, head[:]); err != nil {
		return nil, err
	}
	data := make([]byte, binary.BigEndian.Uint32(head[1:]))
	if _, err := io.ReadFull(response.Body, data); err != nil {
		return nil, err
	}
	var event pb.SendResponse
	if head[0] == 0 && proto.Unmarshal(data, &event) == nil && event.GetDelivered() != nil {
		return nil, errors.New("this member would give the receipt at once")
	}
	silence, end := io.Pipe()
	go func() { <-r.Context().Done(); _ = end.Close() }()
	response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(append(head[:], data...)), silence))
	return response, nil
}

func keptReceipt(l *live) {
	transport, bob := client.NewTransport(), secretIn("00")
	l.Cleanup(transport.CloseIdleConnections)
	sender := l.open(client.Config{Secret: secretIn("11"), Resend: client.Never, Transport: keeper{transport}})
	sending, err := sender.Send(l.ctx, client.IdentityOf(bob), []byte("kept"))
	l.check(err)
	delivery, err := sending.Delivered(l.ctx)
	l.check(err)
	if l.check(delivery.Receipt.Connects(l.net.Network)); len(delivery.Path) > 0 {
		l.Error("the receipt came through the member that carried the message")
	}
}
