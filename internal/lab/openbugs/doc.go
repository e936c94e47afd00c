// Package openbugs has the marked tests of those open bugs that take real processes to show. Each plays a script in testdata,
// which exits 1 while its bug shows, 0 when the outcome is right, and 2 if it cannot tell. With the argument "control" it leaves the trigger out.
package openbugs
