package convert

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

// maxWords bounds, in characters, what is kept of a node's own words.
const maxWords = 400

// EncodeExplanation returns the response to Explain.
func EncodeExplanation(x *call.Explanation) *pb.ExplainResponse {
	response := &pb.ExplainResponse{Step: string(x.Step), Text: x.Text}
	if x.Leader != (quorum.PublicKey{}) {
		response.Leader = x.Leader[:]
	}
	return response
}

// DecodeExplanation undoes EncodeExplanation. The words are a stranger's, so it leaves only what is safe to print.
func DecodeExplanation(d *Decoder, response *pb.ExplainResponse) call.Explanation {
	return call.Explanation{
		Step: call.Step(printable(response.GetStep())), Text: printable(response.GetText()),
		Leader: DecodeOrZero[quorum.PublicKey](d, response.GetLeader()),
	}
}

func printable(words string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return unicode.ReplacementChar
		}
		return r
	}, fmt.Sprintf("%.*s", maxWords, words))
}
