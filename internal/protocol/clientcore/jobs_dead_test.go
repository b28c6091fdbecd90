package clientcore_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

type deadMail struct {
	id       quorum.Hash
	envelope mail.Envelope
	content  []byte
}

func readDead(box []*deadMail) (list *clientcore.DeadList[*deadMail], jobs []quorum.Hash) {
	list = new(clientcore.DeadList[*deadMail])
	for _, l := range box {
		list.Add(l, l.id, &l.envelope, l.content)
	}
	for _, l := range list.Jobs() {
		jobs = append(jobs, l.envelope.Origin.ID)
	}
	return list, jobs
}

// Jobs die, some of them several times over, and are removed by programs that may stop between their two steps.
func TestADeadListLosesNoJobAndKeepsNoneThatWasRemoved(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var box []*deadMail
		dead := map[quorum.Hash]bool{}
		for step := range byte(60) {
			list, jobs := readDead(box)
			if len(jobs) != len(dead) || slices.ContainsFunc(jobs, func(id quorum.Hash) bool { return !dead[id] }) {
				t.Fatalf("seed %d: the list has %.2s, want %d jobs", seed, jobs, len(dead))
			}
			id := quorum.Hash{0, step}
			if len(jobs) == 0 || dice.IntN(3) > 0 {
				job := quorum.Hash{byte(1 + dice.IntN(12))}
				origin := mail.Origin{ID: job, Deaths: 1 + dice.IntN(2)}
				box, dead[job] = append(box, &deadMail{id: id, envelope: mail.Envelope{Origin: origin}}), true
				continue
			}
			first := dice.IntN(len(jobs))
			chosen := jobs[first : first+1+dice.IntN(len(jobs)-first)]
			removal, acks := list.Remove(chosen)
			if !slices.Equal(acks, box[:len(acks)]) || len(chosen) == len(jobs) && len(acks) != len(box) {
				t.Fatalf("seed %d: %d of %d letters are acknowledged", seed, len(acks), len(box))
			}
			box = box[len(acks):]
			stops := dice.IntN(4) == 0
			if len(removal) > 0 && !stops {
				box = append(box, &deadMail{id, mail.Envelope{Type: mail.RemovalType}, removal})
			}
			after, _ := readDead(box)
			for _, job := range chosen {
				if !stops || after.Deaths(job) == 0 {
					delete(dead, job)
				}
			}
		}
	}
}

func TestAStaleCopyKeepsNoOlderJobOnADeadList(t *testing.T) {
	var box []*deadMail
	for i, job := range []byte{1, 2, 1} {
		origin := mail.Origin{ID: quorum.Hash{job}, Deaths: 1}
		box = append(box, &deadMail{id: quorum.Hash{0, byte(i)}, envelope: mail.Envelope{Origin: origin}})
	}
	list, jobs := readDead(box)
	if removal, acks := list.Remove(jobs[:1]); len(removal) > 0 || len(acks) != 2 {
		t.Errorf("the oldest job needs a removal of %d bytes, and %d acknowledgements", len(removal), len(acks))
	}
}
