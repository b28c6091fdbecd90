// Package knownbug marks a test as expected to fail, because the bug that it
// shows is still open. Such a test runs like any other. Each bug has a file in
// journal/bugs, and a line in the list there, journal/bugs/README.md.
package knownbug

import (
	"fmt"
	"regexp"
	"testing"
)

// If returns a failure if a check has failed, and otherwise nil.
func If(failed bool, format string, args ...any) error {
	if !failed {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// Expect takes the place of the one check that the bug breaks. The failure is
// what that check found, and must match the regular expression symptom. So the
// test fails once the bug has gone, and also if something else goes wrong.
func Expect(t testing.TB, id, symptom string, failure error) {
	t.Helper()
	switch {
	case failure == nil:
		t.Errorf("known bug %s no longer shows: make this an ordinary check, and take the bug off the list", id)
	case !regexp.MustCompile(symptom).MatchString(failure.Error()):
		t.Errorf("this is not known bug %s, which shows as %q: %v", id, symptom, failure)
	default:
		t.Logf("known bug: %s: %v", id, failure)
	}
}
