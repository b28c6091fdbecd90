package gateway

import (
	"net/http"
	"testing"

	"github.com/lanternet/lanternet/client"
)

// No node answers, so an acknowledgement is only in the gateway's own state, which a backup may replace.
func TestALetterIsNotSaidToBeGoneBeforeAQuorumKnows(t *testing.T) {
	config := offline(t)
	g := open(t, config)
	arrive := func(proof client.Proof) string {
		sending, err := g.client.Send(t.Context(), g.Identity(), []byte("hello"))
		if err != nil {
			t.Fatal(err)
		}
		letter := &client.Letter{Proof: proof, Message: sending.Message}
		if letter.Position, err = letter.Message.Check(config.Client.Network); err != nil {
			t.Fatal(err)
		}
		if err := g.mailbox.add(t.Context(), letter); err != nil {
			t.Fatal(err)
		}
		return "http://localhost/v1/mail/" + letter.Position.Hash.String()
	}
	expect := func(what, url string, status int) {
		t.Helper()
		if got := g.call(http.MethodDelete, url, ""); got.Code != status {
			t.Errorf("%s gets %d, want %d: %s", what, got.Code, status, got.Body)
		}
	}
	attested := arrive(client.BySection)
	expect("the acknowledgement", attested+"?wait=0", http.StatusAccepted)
	expect("its repetition", attested+"?wait=0", http.StatusAccepted)
	expect("a malformed wait", attested+"?wait=x", http.StatusBadRequest)
	// A salvage must go on, though its section may never have a quorum again.
	expect("that of a salvaged letter", arrive(client.BySender), http.StatusNoContent)
	if left, _ := g.mailbox.after(0); len(left) > 0 {
		t.Errorf("%d letters still take up room", len(left))
	}
}
