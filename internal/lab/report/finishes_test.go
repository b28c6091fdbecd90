package report_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/report"
)

func TestTheLastMachinesAreExplained(t *testing.T) {
	summaries := hosts(50)
	for i, s := range summaries {
		s.Finishes = []report.Finish{{Phase: "reading", Began: 9, Took: time.Duration(i+1) * time.Second, Work: 10, Busy: 20}}
	}
	summaries[0].Finishes = append(summaries[0].Finishes, report.Finish{Phase: "seeding", Began: 1})
	summaries[3].Finishes[0].Work = 99 // it was not late
	summaries[46].Finishes[0].Faulted = true
	summaries[47].Finishes[0].Work = 16
	summaries[48].Finishes[0].Stolen = 30
	summaries[49].Finishes[0].Busy = 95
	want := report.Tail{
		Phase: "reading", Machines: 50, Half: 25, Most: 45, Last: 50, Work: 10, Busy: 20,
		Why: report.Counts{"waiting for others": 1, "a fault": 1, "more work": 1, "a slow machine": 1, "a full machine": 1},
	}
	if tails := report.Merge(summaries).Tails; len(tails) != 2 || !reflect.DeepEqual(tails[1], want) {
		t.Errorf("the phases are %+v", tails)
	}
}
