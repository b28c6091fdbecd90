package clientcore_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// A sealed section answers questions in vain, until their pause is as long as its word that it is busy lasts.
func TestAQuestionIsAskedAgainSoonUnderABusySectionsNextKey(t *testing.T) {
	r := newBusyRig(t, time.Minute)
	r.backlog(0, 1)
	r.answer(0, r.loaded()[0])
	r.submitOrdered(mail.AddressOf(r.id.Secret.Public()))
	r.step()
	for answered := 0; answered < 7; r.wait(10 * time.Millisecond) {
		for _, question := range made[call.Marks](r.rig)[answered:] {
			r.step(clientcore.Answer{Call: question.ID, Event: call.Marked{}})
			answered++
		}
	}

	r.proves = false
	next, word := r.chain.Renew(r.chain.Genesis()), r.word(witnesses)
	word.Key = next.Ref
	r.answer(0, call.Waiting{Busy: word}) // so that the client asks for that key
	proved := call.Proved{Key: next.Ref, Census: r.chain.Census(next), Proof: chain.Proof{Links: []chain.Link{r.chain.Last()}}}
	r.step(clientcore.Answer{Call: made[call.Prove](r.rig)[0].ID, Event: proved})
	r.wait(2 * time.Second)
	questions := made[call.Marks](r.rig)
	if last := questions[len(questions)-1].Request.(call.Marks); last.Key != next.Ref {
		t.Errorf("2 s after it has learnt of %v, its last question is under %v", next.Ref, last.Key)
	}
}
