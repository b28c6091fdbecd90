package workload

import (
	"testing"

	"github.com/lanternet/lanternet/quorum"
)

func TestTheTableGivesTheUsualKeys(t *testing.T) {
	ids := make([]Identity, 1000)
	for i := range ids {
		ids[i].Seed = new(Workload).Derive("test", i)
	}
	newKeyTable().fill(ids)
	for i, id := range ids {
		if want := quorum.NewSecret(id.Seed).Public(); id.Key != want {
			t.Fatalf("key %d is %v, want %v", i, id.Key, want)
		}
	}
}

func BenchmarkKeys(b *testing.B) {
	for name, table := range map[string]*keyTable{"usual": nil, "table": newKeyTable()} {
		b.Run(name, func(b *testing.B) {
			ids := make([]Identity, keyBatch)
			for b.Loop() {
				for i := range ids {
					ids[i].Seed = ids[i].Key
					ids[i].Seed[0] += byte(i)
				}
				table.fill(ids)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*keyBatch), "µs/key")
		})
	}
}
