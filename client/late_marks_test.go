package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/quorum"
)

// Two of seven members lie, and a third is away and loses the questions that it was asked. The liars answer only
// those that others pass on, and late, so that those others look slow. Then the third comes back.
func TestLiarsCannotMakeThoseWhoPassQuestionsOnLookSlow(t *testing.T) {
	for name, late := range map[string]bool{"control: the liars are silent": false, "the liars answer late": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				c, members := w.connected(client.Config{Secret: alice()}), w.members(alice())
				liars, away := members[:2], members[2]
				var (
					mu     sync.Mutex
					back   bool
					held   []func()
					passed = map[*node]time.Time{} // when each last passed a question on to a liar
				)
				byKey := map[quorum.PublicKey]*node{}
				w.do(func() {
					own, _ := away.seat()
					for _, m := range w.chain.Census(own).Members {
						byKey[m.Key] = w.nodes[m.API]
					}
					for _, via := range members {
						via.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
							question, ok := request.(call.Marks)
							if !ok {
								honest(request, emit)
								return
							}
							to := byKey[question.Member]
							mu.Lock()
							defer mu.Unlock()
							switch lies := to == liars[0] || to == liars[1]; {
							case to == away && !back, lies && (to == via || back):
							case lies:
								passed[via] = time.Now()
								held = append(held, func() {
									var answer call.Marked
									answer.Past.Count = 99
									w.do(func() { answer = to.signMarks(question, answer) })
									emit(answer)
								})
							default:
								go to.serve(w.Context(), request, emit)
							}
						}
					}
				})
				sending := w.send(c, "hello")
				for ready := 0; ready < 3; {
					time.Sleep(100 * time.Millisecond)
					mu.Lock()
					ready = 0
					for _, since := range passed {
						if age := time.Since(since); age > 1100*time.Millisecond && age < 9*time.Second {
							ready++
						}
					}
					mu.Unlock()
				}
				mu.Lock()
				answers := held
				mu.Unlock()
				for _, answer := range answers {
					if late {
						go answer()
					}
				}
				time.Sleep(time.Second)
				mu.Lock()
				back = true
				mu.Unlock()
				healed := time.Now()
				w.delivered(sending, 5*time.Minute)
				if took := time.Since(healed); took > 30*time.Second {
					w.Errorf("the first message took %v after the member came back", took)
				}
			})
		})
	}
}
