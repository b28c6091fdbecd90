package transport

import "errors"

// setAckTimeout fails, and with it each connection: no node runs on Windows.
func setAckTimeout(int) error { return errors.ErrUnsupported }
