package clientcore

import "context"

type withoutCallLimitKey struct{}

// WithoutCallLimit exempts the calls under the result from the Go client's limit on concurrent calls.
// Overload tests use it to load a broker as many processes would.
func WithoutCallLimit(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutCallLimitKey{}, true)
}

// HasCallLimit reports whether ctx does not derive from WithoutCallLimit.
func HasCallLimit(ctx context.Context) bool { return ctx.Value(withoutCallLimitKey{}) == nil }
