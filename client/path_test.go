package client_test

import (
	"context"
	"errors"
	"io"
	"iter"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/api"
	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/mux"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const wayURL = "http://forwarder"

type answerStream = iter.Seq2[[]byte, error]

// theWay stands between a client and the world. It forwards as a node does, and lets a test change any answer.
type theWay struct {
	w      *world
	signed mux.Pool // to the handlers that sign for a forwarder
	tamper func(url, method string, request []byte, honest answerStream) answerStream
}

func (w *world) way(tamper func(url, method string, request []byte, honest answerStream) answerStream) *theWay {
	way := &theWay{w: w, tamper: tamper}
	way.signed.Dial = func(_ context.Context, _, address string) (net.Conn, error) {
		var key quorum.PublicKey
		if err := key.UnmarshalText([]byte(strings.TrimSuffix(address, ":80"))); err != nil {
			return nil, err
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, head := range w.chain.Heads() {
			for _, member := range w.chain.Census(head).Members {
				if member.Key == key {
					near, far := net.Pipe()
					go http.Serve(&single{far}, api.NewGuard().Forwarded(w.node(member.API), w.chain.Secret(key)))
					return near, nil
				}
			}
		}
		return nil, errors.New("there is no such member")
	}
	w.Cleanup(way.signed.CloseIdle)
	return way
}

func (way *theWay) Call(ctx context.Context, url, method string, request []byte) answerStream {
	honest := way.w.Call(ctx, url, method, request)
	if strings.Contains(url, "/via/") {
		honest = func(yield func([]byte, error) bool) {
			time.Sleep(20 * time.Millisecond)
			way.signed.Call(ctx, "http://"+url[strings.LastIndex(url, "/")+1:], method, request)(yield)
		}
	}
	return way.tamper(url, method, request, honest)
}

func (way *theWay) open(config client.Config) *client.Client {
	way.w.Helper()
	config.Network, config.Transport = way.w.chain.Network, client.TransportOver(way)
	c, err := client.Open(config)
	if err != nil {
		way.w.Fatal(err)
	}
	way.w.Cleanup(func() { _ = c.Close() })
	return c
}

func answerWith(response proto.Message, err error) answerStream {
	return func(yield func([]byte, error) bool) {
		if response != nil {
			if data, _ := proto.Marshal(response); !yield(data, nil) {
				return
			}
		}
		yield(nil, err)
	}
}

// A forwarder has no key of any member. It cannot refuse a Send, since members sign those refusals,
// so it has the client make another call about the message, and refuses that.
func TestAForwarderCannotHaveAMessageGivenUpByRefusingAnotherCall(t *testing.T) {
	for _, refused := range []string{"Send", "Prove", "Ping"} { // the first is the control
		t.Run(refused, func(t *testing.T) {
			inWorld(t, func(w *world) {
				var lying atomic.Bool
				way := w.way(func(_, method string, request []byte, honest answerStream) answerStream {
					switch {
					case !lying.Load():
					case method == refused:
						return answerWith(nil, mail.ErrConflict)
					case method == "Receipt":
						return answerWith(nil, mail.ErrPending)
					case method == "Send" && refused == "Prove": // it names a key that nobody has heard of
						var r pb.SendRequest
						_ = proto.Unmarshal(request, &r)
						m := convert.Decode[mail.Message](new(convert.Decoder), r.GetMessages()[0])
						a := mail.Attestation{Claim: mail.Claim{Stream: m.Stream, Position: mail.Position{Number: m.Number()}}}
						w.do(func() { a.Key = w.chain.Head(m.Stream.Owner(mail.Outbox)).Ref })
						a.Key.Generation, a.Key.ID = a.Key.Generation+1, quorum.Hash{1}
						return answerWith(&pb.SendResponse{Stage: &pb.SendResponse_Accepted{Accepted: &pb.Attested{Attestation: wire.Encode(&a)}}}, mail.ErrUnavailable)
					case method == "Send": // it passes the acceptance on, and keeps the receipt
						return func(yield func([]byte, error) bool) {
							for data, err := range honest {
								if yield(data, err) {
									time.Sleep(10 * time.Second)
								}
								return
							}
						}
					}
					return honest
				})
				config := client.Config{Secret: alice(), Via: wayURL}
				if refused == "Ping" {
					config.Resend = client.Never
				}
				c := way.open(config)
				w.delivered(w.send(c, "first"), time.Minute)
				lying.Store(true)
				time.AfterFunc(time.Minute, func() { lying.Store(false) })
				start := time.Now()
				if _, err := w.send(c, "second").Delivered(w.within(5 * time.Minute)); err != nil {
					w.Errorf("after %v the message was given up: %v", time.Since(start), err)
				}
				time.Sleep(time.Minute)
			})
		})
	}
}

// Each case is something that a router can do to all of a client's calls. It lasts a minute.
func TestNobodyOnThePathCanSpeakForTheMembers(t *testing.T) {
	changing := func(change func(*pb.ReadResponse)) func(answerStream) answerStream {
		return func(honest answerStream) answerStream {
			return func(yield func([]byte, error) bool) {
				for data, err := range honest {
					if response := new(pb.ReadResponse); err == nil && proto.Unmarshal(data, response) == nil {
						change(response)
						data, _ = proto.Marshal(response)
					}
					if !yield(data, err) {
						return
					}
				}
			}
		}
	}
	saying := func(response proto.Message, err error) func(answerStream) answerStream {
		return func(answerStream) answerStream { return answerWith(response, err) }
	}
	sends := func(w *world, c *client.Client) { w.delivered(w.send(c, "to itself"), 5*time.Minute) }
	drains := func(w *world, c *client.Client) {
		for range c.Drain(w.within(5 * time.Minute)) {
			return // with the letter, or with an error
		}
		w.Error("the drain ended as complete and empty")
	}
	discards := func(w *world, c *client.Client) {
		if err := c.Discard(w.within(5*time.Minute), func(client.Identity) bool { return true }); err != nil {
			w.Fatal(err)
		}
		w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)))
	}
	lists := func(w *world, c *client.Client) {
		if box, err := c.Mailbox(w.within(5 * time.Minute)); err != nil || len(box.Unread) != 1 {
			w.Errorf("the mailbox is said to hold %v: %v", box, err)
		}
	}
	for name, c := range map[string]struct {
		method string
		lie    func(answerStream) answerStream
		check  func(*world, *client.Client)
	}{
		"it refuses messages":             {"Send", saying(nil, mail.ErrConflict), sends},
		"it takes the mail out of a read": {"Read", changing(func(r *pb.ReadResponse) { r.Runs = nil }), drains},
		"it lists nothing":                {"List", saying(new(pb.ListResponse), io.EOF), lists},
		"it lists nothing to discard":     {"List", saying(new(pb.ListResponse), io.EOF), discards},
		"it swallows acknowledgements":    {"Acknowledge", saying(new(pb.AcknowledgeResponse), io.EOF), discards},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.post("waiting")
				until := time.Now().Add(time.Minute)
				way := w.way(func(_, method string, _ []byte, honest answerStream) answerStream {
					if method == c.method && time.Now().Before(until) {
						return c.lie(honest)
					}
					return honest
				})
				c.check(w, way.open(client.Config{Secret: bob()}))
			})
		})
	}
}

// The members' signatures cover the messages that they serve, but not the attestations.
func TestNewMailCannotBePassedOffAsAnotherStreams(t *testing.T) {
	inWorld(t, func(w *world) {
		var old atomic.Pointer[[]byte]
		way := w.way(func(_, method string, _ []byte, honest answerStream) answerStream {
			return func(yield func([]byte, error) bool) {
				for data, err := range honest {
					if response := new(pb.ReadResponse); method == "Read" && proto.Unmarshal(data, response) == nil && len(response.GetRuns()) > 0 {
						old.CompareAndSwap(nil, new(response.Runs[0].GetAttestation()))
						response.Runs[0].Attestation = *old.Load()
						data, _ = proto.Marshal(response)
					}
					if !yield(data, err) {
						return
					}
				}
			}
		})
		reader := way.open(client.Config{Secret: bob(), Via: wayURL})
		w.post("old")
		w.ack(reader, w.expect(reader.Drain(w.within(time.Minute)), "old")...)
		w.delivered(w.send(w.open(client.Config{Secret: secretIn("01")}), "new"), time.Minute)
		for range reader.Drain(w.within(time.Minute)) {
			return // with the letter, or with an error
		}
		w.Error("the drain ended as complete and empty")
	})
}

// An application that acknowledges all that it reads would undo its own rule.
// The members here serve rules, as no honest one does.
func TestAMemberCannotPassARuleOffAsMail(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, n := range w.members(bob()) {
			w.do(func() { n.servesRules = true })
		}
		reader := w.open(client.Config{Secret: bob()})
		if err := reader.Allow(w.within(time.Minute), client.IdentityOf(alice())); err != nil {
			w.Fatal(err)
		}
		for letter, err := range reader.Drain(w.within(time.Minute)) {
			if err == nil {
				w.Errorf("the application was given the rule %x", letter.Payload)
			}
		}
	})
}
