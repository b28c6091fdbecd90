package client_test

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// surviving attests nothing. It serves a salvage whatever change makes of the mail.
func surviving(w *world, n *node, change func(*call.Run)) conduct {
	return func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
		read, ok := request.(call.Read)
		if !ok {
			honest(request, emit)
			return
		}
		if !read.Salvage || read.Pass.Check(n.Network(), mail.SalvageAt(n.Network(), n.url), time.Now()) != nil {
			emit(call.Refused{Reason: mail.ErrUnavailable})
			return
		}
		honest(request, func(event call.Event) {
			served, ok := event.(call.Mail)
			if !ok {
				emit(call.Refused{Reason: mail.ErrUnavailable})
				return
			}
			served.Runs[0].Attestation, served.Runs[0].Later = mail.Attestation{}, nil
			w.do(func() { change(&served.Runs[0]) })
			emit(served)
		})
	}
}

// loseQuorum leaves two members, of which the nearer changes what it serves. It returns how to bring all back.
func (w *world) loseQuorum(change func(*call.Run)) (restore func()) {
	members := w.members(bob())
	w.do(func() {
		members[0].conduct, members[1].conduct = surviving(w, members[0], change), surviving(w, members[1], func(*call.Run) {})
		for _, m := range members[2:] {
			m.dead = true
		}
	})
	return func() {
		w.do(func() {
			for _, m := range members {
				m.dead, m.conduct = false, nil
			}
		})
	}
}

// salvage reads a drain that must end as incomplete, with every letter labelled.
func (w *world) salvage(drain iter.Seq2[client.Letter, error]) (letters []client.Letter, texts []string) {
	w.Helper()
	var err error
	for letter, failure := range drain {
		if err = failure; err != nil {
			break
		}
		if letter.Proof != client.BySender {
			w.Errorf("%q is said to be proved by its %v", letter.Payload, letter.Proof)
		}
		letters, texts = append(letters, letter), append(texts, string(letter.Payload))
	}
	if !errors.Is(err, client.ErrIncomplete) {
		w.Errorf("after %q the drain ended with: %v", texts, err)
	}
	return letters, texts
}

func TestABadSurvivorCannotChangeWhatIsSalvaged(t *testing.T) {
	for name, change := range map[string]func(*world, *call.Run){
		"honest":    func(*world, *call.Run) {},
		"withholds": func(_ *world, run *call.Run) { run.Messages = nil },
		"skips":     func(_ *world, run *call.Run) { run.Messages = run.Messages[1:] },
		"reorders":  func(_ *world, run *call.Run) { slices.Reverse(run.Messages) },
		"repeats":   func(_ *world, run *call.Run) { run.Messages = slices.Repeat(run.Messages, 2) },
		"alters":    func(_ *world, run *call.Run) { run.Messages[0].Payload = []byte("forged") },
		"serves someone else's mail": func(w *world, run *call.Run) {
			m, _ := mail.NewMessage(w.chain.Network, alice(), mail.Stream{Sender: alice().Public()}, mail.Position{}, []byte("not yours"))
			run.Messages = []mail.Message{m}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.post("1", "2", "3", "4")
				reader := w.connected(client.Config{Secret: bob(), Salvage: true})
				w.loseQuorum(func(run *call.Run) { change(w, run) })
				if _, texts := w.salvage(reader.Drain(w.within(2 * time.Minute))); !slices.Equal(texts, []string{"1", "2", "3", "4"}) {
					w.Errorf("salvaged %q", texts)
				}
			})
		})
	}
}

func TestNothingIsSalvagedUnasked(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1")
		reader := w.connected(client.Config{Secret: bob()})
		w.loseQuorum(func(*call.Run) {})
		for letter, err := range reader.Drain(w.within(2 * time.Minute)) {
			if err == nil {
				w.Errorf("read %q", letter.Payload)
			}
		}
	})
}

func TestMembersThatRefuseBringAboutNoSalvage(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1", "2", "3")
		members, reader := w.members(bob()), w.connected(client.Config{Secret: bob(), Salvage: true})
		w.do(func() {
			members[0].conduct = surviving(w, members[0], func(*call.Run) {})
			for _, m := range members[1:] {
				m.roundTrip = 5 * time.Second
			}
		})
		for _, letter := range w.expect(reader.Drain(w.within(time.Minute)), "1", "2", "3") {
			if letter.Proof != client.BySection {
				w.Errorf("%q was salvaged", letter.Payload)
			}
		}
	})
}

// The sender has signed a rival of its first message, and a survivor serves that. It must not take the recorded one's place.
func TestAcknowledgingSalvagedMailLosesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1", "2")
		config := client.Config{Secret: bob(), Salvage: true, Dir: w.TempDir()}
		reader := w.connected(config)
		restore := w.loseQuorum(func(run *call.Run) {
			rival, _ := mail.NewMessage(w.chain.Network, alice(), run.Messages[0].Stream, mail.Position{}, []byte("rival"))
			run.Messages = []mail.Message{rival}
		})
		salvaged, texts := w.salvage(reader.Drain(w.within(2 * time.Minute)))
		if !slices.Equal(texts, []string{"rival"}) {
			w.Fatalf("salvaged %q, but one reading keeps to one branch", texts)
		}
		w.ack(reader, salvaged...)
		restore()
		w.expect(reader.Drain(w.within(time.Minute)), "1", "2")
		w.ack(reader, salvaged...)
		_ = reader.Close()
		w.expect(w.open(config).Drain(w.within(time.Minute)), "1", "2")
	})
}

// Readers that start together sign their passes in the same millisecond. Those are then equal, and a node takes only the first.
func TestReadersOfOneIdentityThatSalvageTogetherAllGetTheMail(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1", "2")
		var readers []*client.Client
		for range 3 {
			readers = append(readers, w.connected(client.Config{Secret: bob(), Salvage: true}))
		}
		w.loseQuorum(func(*call.Run) {})
		spent, refusals := map[mail.Pass]bool{}, 0
		for _, n := range w.members(bob())[:2] {
			serve := n.conduct
			once := func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
				used := false
				if read, ok := request.(call.Read); ok && read.Salvage {
					w.do(func() {
						if used, spent[read.Pass] = spent[read.Pass], true; used {
							refusals++
						}
					})
				}
				if used {
					emit(call.Refused{Reason: mail.ErrSignature})
				} else {
					serve(request, emit, honest)
				}
			}
			w.do(func() { n.conduct = once })
		}
		var group sync.WaitGroup
		for _, reader := range readers {
			group.Go(func() {
				if _, texts := w.salvage(reader.Drain(w.within(2 * time.Minute))); !slices.Equal(texts, []string{"1", "2"}) {
					w.Errorf("a reader salvaged %q", texts)
				}
			})
		}
		if group.Wait(); refusals == 0 {
			w.Error("no two passes were equal, so the test would prove nothing")
		}
	})
}

// A drain that salvages must end, since `lanternet recv --drain` is one.
func TestOneNodeCannotKeepASalvageFromEnding(t *testing.T) {
	for name, idle := range map[string]call.Event{"control": nil, "empty mail": call.Mail{}, "names": call.Holders{APIs: []string{"http://nobody"}}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.post("1", "2")
				reader := w.connected(client.Config{Secret: bob(), Salvage: true})
				w.loseQuorum(func(*call.Run) {})
				liar, ctx := w.members(bob())[0], w.within(time.Hour)
				w.do(func() {
					liar.conduct = func(request call.Request, emit func(call.Event), _ func(call.Request, func(call.Event))) {
						for read, _ := request.(call.Read); read.Salvage && idle != nil && ctx.Err() == nil; time.Sleep(5 * time.Second) {
							emit(idle)
						}
						emit(call.Refused{Reason: mail.ErrUnavailable})
					}
				})
				if _, texts := w.salvage(reader.Drain(ctx)); !slices.Equal(texts, []string{"1", "2"}) {
					w.Errorf("it salvaged %q", texts)
				}
				time.Sleep(time.Hour)
			})
		})
	}
}

// naming answers a salvage with some pages of names.
func naming(pages ...[]string) conduct {
	return func(request call.Request, emit func(call.Event), _ func(call.Request, func(call.Event))) {
		for read, _ := request.(call.Read); read.Salvage && len(pages) > 0; pages = pages[1:] {
			emit(call.Holders{APIs: pages[0]})
		}
		emit(call.Refused{Reason: mail.ErrUnavailable})
	}
}

// holdingAll answers a salvage with the world's only stream.
func (w *world) holdingAll(_ call.Request, emit func(call.Event), _ func(call.Request, func(call.Event))) {
	var run call.Run
	w.do(func() {
		for _, b := range w.boxes {
			run.Messages = b.messages
		}
	})
	emit(call.Mail{Runs: []call.Run{run}})
	emit(call.Refused{Reason: mail.ErrUnavailable})
}

// The one survivor that holds the mail has joined since the reader last looked, so only another node's word leads to it.
func TestOneNodeCannotCrowdTheSurvivorsOutOfASalvage(t *testing.T) {
	for name, pages := range map[string]int{"control": 0, "crowded": 8} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.post("1", "2")
				reader := w.connected(client.Config{Secret: bob(), Salvage: true})
				members := w.members(bob())
				junk := make([][]string, pages)
				w.do(func() {
					for i := range pages * call.MaxHolders {
						url := fmt.Sprintf("http://junk-%d", i)
						junk[i%pages], w.node(url).dead = append(junk[i%pages], url), true
					}
					for _, m := range members {
						m.dead = true
					}
					members[0].dead, members[0].conduct = false, naming(junk...)
					members[1].dead, members[1].conduct, members[1].roundTrip = false, naming([]string{"http://survivor"}), time.Second
					w.node("http://survivor").conduct = w.holdingAll
				})
				if _, texts := w.salvage(reader.Drain(w.within(time.Hour))); !slices.Equal(texts, []string{"1", "2"}) {
					w.Errorf("it salvaged %q, although an honest node named the survivor that holds both letters", texts)
				}
			})
		})
	}
}

// The reader has had a long stream. The liar holds nothing, and claims one more of its numbers every few seconds.
func TestOneNodeCannotKeepASalvageFromEndingWithMailThatWasRead(t *testing.T) {
	for _, forged := range []bool{true, false} {
		t.Run(fmt.Sprint("forged: ", forged), func(t *testing.T) {
			inWorld(t, func(w *world) {
				texts := slices.Repeat([]string{"old"}, 100)
				w.post(texts...)
				reader := w.connected(client.Config{Secret: bob(), Salvage: true})
				letters := w.expect(reader.Drain(w.within(time.Minute)), texts...)
				w.loseQuorum(func(*call.Run) {})
				liar, ctx := w.members(bob())[0], w.within(3*time.Minute)
				w.do(func() {
					liar.conduct = func(request call.Request, emit func(call.Event), _ func(call.Request, func(call.Event))) {
						read, _ := request.(call.Read)
						for i := 0; read.Salvage && i < len(letters) && ctx.Err() == nil; i++ {
							m := letters[i].Message
							if forged {
								m.Payload = make([]byte, mail.MaxPayload)
							}
							emit(call.Mail{Runs: []call.Run{{Messages: slices.Repeat([]mail.Message{m}, 8)}}})
							time.Sleep(5 * time.Second)
						}
						emit(call.Refused{Reason: mail.ErrUnavailable})
					}
				})
				w.salvage(reader.Drain(ctx))
				time.Sleep(time.Hour)
			})
		})
	}
}

// The survivor never had the acknowledgements, so it takes a minute over mail that was read before it comes to the last letter.
func TestASalvageWaitsForASurvivorThatServesOldMailFirst(t *testing.T) {
	inWorld(t, func(w *world) {
		texts := slices.Repeat([]string{string(make([]byte, 40<<10))}, 60)
		sender := w.post(texts...)
		reader := w.connected(client.Config{Secret: bob(), Salvage: true})
		w.expect(reader.Drain(w.within(time.Minute)), texts...)
		w.delivered(w.send(sender, "last"), time.Minute)
		w.loseQuorum(func(*call.Run) {})
		members := w.members(bob())
		w.do(func() {
			var messages []mail.Message
			for _, b := range w.boxes {
				messages = b.messages
			}
			members[1].dead = true
			members[0].conduct = func(request call.Request, emit func(call.Event), _ func(call.Request, func(call.Event))) {
				read, _ := request.(call.Read)
				for i := 0; read.Salvage && i < len(messages); i++ {
					time.Sleep(time.Second)
					emit(call.Mail{Runs: []call.Run{{Messages: messages[i : i+1]}}})
				}
				emit(call.Refused{Reason: mail.ErrUnavailable})
			}
		})
		if _, texts := w.salvage(reader.Drain(w.within(time.Hour))); !slices.Equal(texts, []string{"last"}) {
			w.Errorf("it salvaged %d letters", len(texts))
		}
	})
}

// The honest node knows only one that is on the way to the survivor. The liar names that first, and then uses up its room.
func TestOneNodeCannotHideTheWayToASurvivor(t *testing.T) {
	for _, lying := range []bool{false, true} {
		t.Run(fmt.Sprint("lying: ", lying), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.post("1")
				reader, members := w.connected(client.Config{Secret: bob(), Salvage: true}), w.members(bob())
				w.do(func() {
					for _, m := range members {
						m.dead = true
					}
					lies := [][]string{{"http://between"}, nil, nil}
					for i := range 2 * call.MaxHolders {
						url := fmt.Sprintf("http://junk-%d", i)
						lies[1+i%2], w.node(url).dead = append(lies[1+i%2], url), true
					}
					members[0].dead, members[0].conduct = !lying, naming(lies...)
					members[1].dead, members[1].conduct, members[1].roundTrip = false, naming(lies[0]), time.Second
					w.node("http://between").conduct = naming([]string{"http://survivor"})
					w.node("http://survivor").conduct = w.holdingAll
				})
				if _, texts := w.salvage(reader.Drain(w.within(time.Hour))); !slices.Equal(texts, []string{"1"}) {
					w.Errorf("it salvaged %q", texts)
				}
			})
		})
	}
}

// The honest node names a liar as well as the way to the survivor. The liar answers first, and all that it names are liars too.
func TestALiarThatAnHonestNodeNamesCannotHideASurvivor(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1")
		reader, members := w.connected(client.Config{Secret: bob(), Salvage: true}), w.members(bob())
		w.do(func() {
			for _, m := range members {
				m.dead = true
			}
			junk := func(level int) (urls []string) {
				for i := range call.MaxHolders {
					urls = append(urls, fmt.Sprintf("http://junk-%d-%d", level, i))
				}
				return urls
			}
			for level := range 3 {
				for _, url := range junk(level) {
					w.node(url).conduct, w.node(url).roundTrip = naming(junk(level+1)), time.Millisecond
				}
			}
			members[0].dead, members[0].conduct = false, naming([]string{"http://liar", "http://between"})
			w.node("http://liar").conduct, w.node("http://liar").roundTrip = naming(junk(0), junk(1)), time.Millisecond
			w.node("http://between").conduct, w.node("http://between").roundTrip = naming([]string{"http://a", "http://b", "http://survivor"}), time.Second
			w.node("http://survivor").conduct = w.holdingAll
		})
		if _, texts := w.salvage(reader.Drain(w.within(time.Hour))); !slices.Equal(texts, []string{"1"}) {
			w.Errorf("it salvaged %q", texts)
		}
	})
}
