package trial

import (
	"testing"

	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/quorum"
)

func TestWhatIsReadOnlyAfterTheFaultsAreLiftedStillFailsTheRun(t *testing.T) {
	for name, c := range map[string]struct {
		first check.Mailbox
		fails bool
	}{
		"whole":           {check.Mailbox{Read: []check.Letter{{}}}, false},
		"short":           {check.Mailbox{}, true},
		"unreadable":      {check.Mailbox{Read: []check.Letter{{}}, Problem: "no answer"}, true},
		"wrongly drained": {check.Mailbox{Read: []check.Letter{{}}, Stranded: true}, true},
	} {
		reader := &Reader{Expected: []Expected{{}}, Mailbox: c.first}
		load, trial := &Load{Readers: []*Reader{reader}}, &Trial{summary: report.NewSummary("", 0, 1)}
		TimeUp(load.Readers)
		for _, r := range load.Reopen() {
			r.Mailbox.Read, r.Mailbox.Stranded = []check.Letter{{}}, false
			r.Succeeded()
		}
		trial.Enter(load, func(workload.Message) quorum.Hash { return quorum.Hash{} })
		got := trial.record.Check().Counts
		if len(got) > 1 || (got[check.ReadLate] == 1) != c.fails || len(load.Owed(load.Readers)) > 0 {
			t.Errorf("%s: %v", name, got)
		}
	}
}
