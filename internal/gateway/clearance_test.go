package gateway

import (
	"net/http"
	"testing"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// The gateway is a copy, and the original has sent so much since that no member can give a recount.
func TestTheLogGivesTheOutcomeThatTheClientCannotLearn(t *testing.T) {
	g := open(t, offline(t))
	g.submit("a", bob, []byte("hello"), 0)
	r, _ := g.journal.get("a")
	g.keys.merge(page{entries: []entry{{Key: r.Key, Ticket: r.Ticket, Stage: arrived, To: r.To, Digest: r.Digest, Receipt: &receipt{Number: 1}}}}, 1)
	g.ended([]client.Outcome{{Message: g.client.Pending()[0].Message, Err: mail.ErrConflict}})
	if r, _ := g.journal.get("a"); r.State != delivered || r.Receipt.Number != 1 || r.Contested {
		t.Errorf("got %+v", r)
	}
}

func TestNoDeliveryIsToldBeforeTheLogHasIt(t *testing.T) {
	g := open(t, offline(t))
	g.submit("a", bob, []byte("hello"), 0)
	r, _ := g.journal.get("a")
	logged := entry{Key: r.Key, Ticket: r.Ticket, To: r.To, Digest: r.Digest}
	g.journal.end([]client.Outcome{{Message: g.client.Pending()[0].Message}}, func(r *record, _ *client.Outcome) { r.State, r.Dossier = delivered, []byte("{}") })
	for _, step := range []struct {
		stage  stage
		status int
	}{{leaving, http.StatusAccepted}, {arrived, http.StatusOK}} {
		logged.Stage = step.stage
		g.keys.merge(page{entries: []entry{logged}}, 1)
		if got := g.call("GET", "http://localhost/v1/messages/a?wait=0", ""); got.Code != step.status {
			t.Errorf("it answers %d, want %d: %s", got.Code, step.status, got.Body)
		}
		// The file is no real one, so it is enough that it is looked at.
		if got := g.call("GET", "http://localhost/v1/messages/a/receipt", ""); (got.Code == http.StatusConflict) != (step.stage == leaving) {
			t.Errorf("for the receipt it answers %d: %s", got.Code, got.Body)
		}
	}
}
