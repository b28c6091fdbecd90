package register_test

import (
	"testing"

	"github.com/lanternet/lanternet/internal/lab/slow"
)

func TestMain(m *testing.M) {
	slow.Skip()
	m.Run()
}
