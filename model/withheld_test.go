package model

import "testing"

// A reader drains two streams from three honest members and a liar. Each honest member lacks a stream's message, can
// serve it, or has it only unverified. It may have a receipt if two have it in either way.

const (
	lacking = iota
	servable
	inHearsay
)

type drained struct {
	Holds [3][2]uint8
	Began bool
	// Answered and Named are by seat. The liar's is the last.
	Answered [4]bool
	Named    [4][2]bool
	Served   [2]bool
}

type draining struct{ flaw }

const (
	hidesHearsay     flaw = "a member leaves its hearsay out without a word"
	waitsForHearsay  flaw = "a member with hearsay does not answer"
	namesByWitnesses flaw = "a reader names only what over a third have named"
	namesByAnyone    flaw = "a reader names whatever anyone has named"
)

const (
	missedUnnamed = "mail with a receipt is neither served nor named"
	namedByLiar   = "the liar alone has a stream named"
)

// verdict returns the streams that the reader names, if a quorum has answered.
func (d draining) verdict(s drained) (named [2]bool, ends bool) {
	for stream := range named {
		answers, naming := 0, 0
		for seat, answered := range s.Answered {
			if answered {
				answers++
			}
			if s.Named[seat][stream] {
				naming++
			}
		}
		switch ends = answers >= 3; d.flaw {
		case namesByWitnesses:
			named[stream] = naming >= 2
		case namesByAnyone:
			named[stream] = naming >= 1
		default:
			named[stream] = answers-naming < 3
		}
	}
	return named, ends
}

func (d draining) Broken(s drained) string {
	named, ends := d.verdict(s)
	for stream := 0; ends && stream < len(named); stream++ {
		counts := [3]int{}
		for _, holds := range s.Holds {
			counts[holds[stream]]++
		}
		switch allHonest := s.Answered[0] && s.Answered[1] && s.Answered[2]; {
		case counts[lacking] <= 1 && !s.Served[stream] && !named[stream]:
			return missedUnnamed
		case allHonest && counts[inHearsay] == 0 && named[stream]:
			return namedByLiar
		}
	}
	return ""
}

func (d draining) Finished(s drained) bool {
	_, ends := d.verdict(s)
	return ends
}

func (draining) Owes(drained) promise { return everyRun }

func (d draining) Moves(s drained, move mover[drained]) {
	if !s.Began {
		for i := range 6 {
			if next := s; s.Holds[i/2][i%2] < inHearsay {
				next.Holds[i/2][i%2]++
				move("give a member more", false, next)
			}
		}
		s.Began = true
		move("begin", true, s)
		return
	}
	for seat, holds := range s.Holds {
		next := s
		next.Answered[seat] = true
		for stream, state := range holds {
			next.Served[stream] = s.Served[stream] || state == servable
			next.Named[seat][stream] = state == inHearsay && d.flaw != hidesHearsay
		}
		if d.flaw != waitsForHearsay || next.Named[seat] == [2]bool{} {
			move("answer", true, next)
		}
	}
	for lie := 0; lie < 4 && !s.Answered[3]; lie++ {
		next := s
		next.Answered[3], next.Named[3] = true, [2]bool{lie&1 != 0, lie&2 != 0}
		move("lie", false, next)
	}
}

func TestADrainNamesWhatIsWithheld(t *testing.T) {
	t.Parallel()
	for f, verdict := range map[flaw]string{
		sound: "", waitsForHearsay: stuck, namesByAnyone: namedByLiar,
		hidesHearsay: missedUnnamed, namesByWitnesses: missedUnnamed,
	} {
		check(t, string(f), draining{f}, verdict)
	}
}
