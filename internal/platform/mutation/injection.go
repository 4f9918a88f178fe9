package mutation

import "time"

// InjectionVariable names a file that holds an Injection as JSON. A process that
// was built with the tag follows the changes of that file.
const InjectionVariable = "ROOTCAST_INJECTION_FILE"

// Injection is a fault of the environment that a test cannot cause from outside a
// process without privileges. Unlike a Fault, it must break no promise.
type Injection struct {
	// DiskDelay delays each write and sync in the data directory.
	DiskDelay time.Duration
	// IsDiskHung makes such an operation wait until it is false again.
	IsDiskHung bool
	// DiskErrorRate is the probability that such an operation fails with EIO.
	DiskErrorRate float64
	// ClockOffset is added to the clock of the event loops, as a suspension would be. It must never decrease.
	ClockOffset time.Duration
}
