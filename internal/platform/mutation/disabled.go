//go:build !mutation

package mutation

// Enabled reports whether fault is selected, which it never is in this build.
func Enabled(Fault) bool { return false }

// GetInjection returns the current Injection, which is always zero in this build.
func GetInjection() Injection { return Injection{} }
