package remote_test

import (
	"bytes"
	"context"
	"iter"
	"runtime"
	"testing"

	"github.com/lanternet/lanternet/internal/daemon/api/convert"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

type answerStream = iter.Seq2[[]byte, error]

// An element of a repeated field takes two bytes in an answer, and hundreds once it is decoded.
func TestOneAnswerCannotTakeGigabytes(t *testing.T) {
	const most = 256 << 20 // 32 times the largest answer
	empty := func(field byte) []byte { return bytes.Repeat([]byte{field<<3 | 2, 0}, convert.MaxResponse/2-8) }
	within := func(field byte, data []byte) []byte {
		return append([]byte{field<<3 | 2, byte(len(data)) | 0x80, byte(len(data)>>7) | 0x80, byte(len(data)>>14) | 0x80, byte(len(data) >> 21)}, data...)
	}
	for method, answer := range map[string][]byte{"Read": empty(1), "Send": within(2, empty(3)), "Prove": within(4, empty(4))} {
		t.Run(method, func(t *testing.T) {
			var before, after runtime.MemStats
			node := remoteOver(func(yield func([]byte, error) bool) { yield(answer, nil) })
			runtime.GC()
			runtime.ReadMemStats(&before)
			switch method {
			case "Read":
				for range node.Read(t.Context(), call.Read{}) {
				}
			case "Send":
				for range node.Send(t.Context(), call.Send{}) {
				}
			default:
				_, _ = node.Prove(t.Context(), call.Prove{})
			}
			runtime.ReadMemStats(&after)
			if taken := after.TotalAlloc - before.TotalAlloc; taken > most {
				t.Errorf("an answer of %d MiB made the client allocate %d MiB, and the process has taken %d MiB", (len(answer)+1024)>>20, taken>>20, after.Sys>>20)
			}
		})
	}
}

type fixedAnswer answerStream

func (a fixedAnswer) Call(context.Context, string, string, []byte) answerStream {
	return answerStream(a)
}

func remoteOver(answer answerStream) remote.Node {
	return remote.New(fixedAnswer(answer), "http://liar")
}
