// Package stored tests that this build opens all that each release has stored.
//
// Each archive in testdata was written by a release's own programs, and is never changed. To add a release's:
//
//	go test ./internal/livetest/stored -run Make -release CHECKOUT -archive testdata/COMMIT.tar.gz
//
// With -hosts N that stores a small network with tickets instead, as the manual founds one.
// With -files it stores such a network with unfinished files, listed devices, stamps and a gateway of two identities.
// Name that archive .tar.xz, and set XZ_OPT=-9, since every node holds the same parts.
// With -partners it stores names, records, a device with its own key, a work queue and a saved message to many.
// The archives hold keys that protect nothing. Their networks' files and keys last for over 90 years.
package stored
