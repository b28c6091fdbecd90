package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

var idOfA = quorum.Hash{0xa}

func replyTo(id quorum.Hash, from client.Identity, text string) *client.Letter {
	envelope := mail.Envelope{Answers: id, Size: int64(len(text))}
	return &client.Letter{From: from, Proof: client.BySection, Envelope: envelope, Payload: []byte(text)}
}

// readAnswers has the gateway read the answers to the key "a", and a second reply.
func (g *Gateway) readAnswers(t *testing.T) {
	confirmation := replyTo(idOfA, bob, "")
	confirmation.Confirmation = &mail.Confirmation{Letter: idOfA, Recipient: quorum.PublicKey(bob), Time: time.Now()}
	for _, letter := range []*client.Letter{replyTo(idOfA, bob, "first"), confirmation, replyTo(idOfA, bob, "second")} {
		check(t, g.keys.keepAnswer(t.Context(), letter))
	}
}

// readStrays has the gateway read answers to nothing, for so many sortings.
func (g *Gateway) readStrays(t *testing.T, from client.Identity, sortings int) {
	for i := range sortings * sortEvery {
		check(t, g.keys.keepAnswer(t.Context(), replyTo(quorum.Hash{1, byte(i), byte(i >> 8)}, from, "")))
	}
}

// The answers come at each stage of the journal and of the log. The gateway learns what the log says only if it asks.
func TestAnswersThatComeBeforeTheirReceiptAreKept(t *testing.T) {
	if testing.Short() {
		t.Skip("it saves thousands of answers")
	}
	claim := keylog.Entry{
		Key: "a", To: bob, Digest: hello, Place: &keylog.Place{Position: mail.Position{Number: 1, Hash: idOfA}},
	}
	file, done := claim, claim
	file.Place, done.Place, done.Receipt = new(keylog.Place), nil, &keylog.Receipt{ID: idOfA}
	post := func(g *Gateway) {
		g.call("POST", "http://localhost/v1/messages?wait=0&confirm=true&to="+bob.String(), "", "Idempotency-Key", "a")
	}
	deliver := func(g *Gateway) { g.endAs(delivered, idOfA) }
	nothing := func(*Gateway) {}
	for name, journal := range map[string]struct{ before, after func(*Gateway) }{
		"Absent":    {nothing, nothing},
		"Pending":   {post, deliver},
		"TakenBack": {post, func(g *Gateway) { g.sender.takeBack(&record{To: bob}, g.client.Pending()[0]) }},
		"Unknown":   {func(g *Gateway) { post(g); g.end(unknown) }, nothing},
		"Refused":   {func(g *Gateway) { g.keys.keyLog.refused[0].Store(true); post(g) }, nothing},
	} {
		for stage, logged := range map[string]keylog.Entry{"Claimed": claim, "ClaimedFile": file, "Arrived": done} {
			for sortings := range 2 {
				t.Run(fmt.Sprint(name, "/", stage, "/", sortings), func(t *testing.T) {
					config := offline(t)
					g := open(t, config)
					journal.before(g)
					g.keys.reread = func(context.Context) error {
						g.hear(keylog.Contents{Entries: []keylog.Entry{logged}})
						return nil
					}
					g.readAnswers(t)
					g.readStrays(t, client.Identity{7}, sortings)
					check(t, g.Close())

					g = open(t, config)
					g.hear(keylog.Contents{Entries: []keylog.Entry{done}})
					journal.after(g)
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // of a search in the mailbox
					defer cancel()
					for kind, want := range map[string]string{"reply": "first", "confirmation": "confirmed"} {
						got := g.callWithin(ctx, "GET", "http://localhost/v1/messages/a/"+kind+"?wait=0", "")
						if got.Code != http.StatusOK || !strings.Contains(got.Body.String(), want) {
							t.Errorf("the %s gives %d: %s", kind, got.Code, got.Body)
						}
					}
				})
			}
		}
	}
}

func TestStraysTakeBoundedRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("it saves a thousand answers")
	}
	g := open(t, offline(t))
	g.hear(keylog.Contents{
		Entries: []keylog.Entry{{Key: "a", To: bob, Place: &keylog.Place{Position: mail.Position{Hash: idOfA}}}},
	})
	g.readAnswers(t)
	g.readStrays(t, bob, 3)
	g.readStrays(t, client.Identity{7}, 1)
	strays, err := g.journal.strays()
	check(t, err)
	const own, unsorted, doubtful = 2, 2, 2 + sortEvery
	if len(strays) != own+unsorted+doubtful || strays[len(strays)-1].answers != idOfA {
		t.Errorf("%d strays are kept, of which the oldest answers %v", len(strays), strays[len(strays)-1].answers)
	}
}
