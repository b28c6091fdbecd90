package report_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/report"
)

func TestOnlyALimitThatCameJustBeforeExcusesAFailure(t *testing.T) {
	for name, c := range map[string]struct {
		limit    time.Duration
		violated check.Kind
		notMade  bool
	}{
		"just before":   {95 * time.Second, check.Late, true},
		"long before":   {5 * time.Second, check.Late, false},
		"afterwards":    {105 * time.Second, check.Late, false},
		"lost mail":     {95 * time.Second, check.Lost, false},
		"stuck mail":    {95 * time.Second, check.Stuck, false},
		"a silent fork": {95 * time.Second, check.Unreported, false},
		"a crash":       {95 * time.Second, check.Broken, false},
		"a pass":        {95 * time.Second, "", false},
	} {
		s := hosts(2)
		s[0].Limited(c.limit, "the generator")
		s[1].Overdue(100 * time.Second)
		if c.violated != "" {
			s[1].Violations.Add(c.violated, "so")
		}
		if r := report.Merge(s); (r.NotMade != "") != c.notMade || r.Pass != (c.violated == "") || len(r.Notes) != 1 {
			t.Errorf("%s: pass %v, not made %q, notes %v", name, r.Pass, r.NotMade, r.Notes)
		}
	}
}
