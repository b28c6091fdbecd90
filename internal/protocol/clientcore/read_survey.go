package clientcore

import (
	"math"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// Older mail comes on the word of the inbox's witnesses. They are too few to show that its sender has no earlier mail in
// other streams, so the reader asks a quorum. The answer holds for every letter that had been sent when it was given.

// wholeStream is the Reached that has members give their heads.
const wholeStream = call.Number(math.MaxInt64)

// survey is a quorum's sum of the streams beside one, as in mail.Claim.Others, and the number up to which that holds.
type survey struct{ others, upTo uint64 }

// needsSurvey reports whether some letters would be parked only for lack of one.
func (r *reader) needsSurvey(a *mail.Attestation, letters []Signed) bool {
	if a.Box == mail.Outbox || letters[len(letters)-1].Position.Number <= r.surveyed[a.Stream].upTo {
		return false
	}
	return slices.ContainsFunc(letters, func(letter Signed) bool { return letter.Message.Rank > 0 })
}

// othersOf returns what a quorum has said of the streams beside a run that ends at a number.
func (r *reader) othersOf(a *mail.Attestation, last uint64) uint64 {
	switch survey := r.surveyed[a.Stream]; {
	case a.Box == mail.Outbox && r.upToDate:
		return a.Others
	case last <= survey.upTo:
		return survey.others
	}
	return mail.Unsettled
}

// ends returns the number of each stream's last letter in a batch.
func (b *batch) ends() map[mail.Stream]uint64 {
	ends := map[mail.Stream]uint64{}
	for i, letters := range b.letters {
		if len(letters) > 0 {
			ends[b.runs[i].Attestation.Stream] = letters[len(letters)-1].Position.Number
		}
	}
	return ends
}

// survey sums up the words on one stream of the question, which had been served up to a number before that was put.
// It needs so many that agree, which must be over half of them.
func (h *hearing) survey(stream int, served uint64, need int) survey {
	heads := map[call.Number][]call.Number{}
	for _, word := range h.words {
		if stream < len(word.Others) && stream < len(word.Heads) {
			heads[word.Others[stream]] = append(heads[word.Others[stream]], word.Heads[stream])
		}
	}
	for others, heads := range heads {
		if len(heads) >= need {
			return survey{uint64(others), max(served, uint64(slices.Min(heads)))}
		}
	}
	return survey{mail.Unsettled, served}
}
