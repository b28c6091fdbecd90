package rawio

import (
	"testing"
)

func TestOnlyTheAllowedCPUsCountAndNoWorkThatGivesWay(t *testing.T) {
	const stat = `cpu  9 9 9 9 9 9 9 9 9 9
cpu0 7 7 7 7 7 7 7 7 7 7
cpu1 1 2 4 8 16 32 64 128 256 512
cpu2 1000 0 0`
	c := new(CPUs)
	c.allowed.Set(1)
	c.allowed.Set(2) // whose line is cut short
	if busy, all := c.sum([]byte(stat)); busy != (1+4+32+64)*tick || all != 127*tick {
		t.Errorf("busy for %v of %v", busy, all)
	}
	c.niced = true
	if busy, _ := c.sum([]byte(stat)); busy != (1+2+4+32+64)*tick {
		t.Errorf("for a process of low priority, busy for %v", busy)
	}
}
