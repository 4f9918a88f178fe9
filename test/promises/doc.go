// Package promises checks the documented promises from outside: through the public client and the
// command line, on real processes. It shares no code with internal/harness/checker or internal/harness/faults, so
// that a mistake in those cannot hide a violation. See journal/promise-check.md.
package promises
