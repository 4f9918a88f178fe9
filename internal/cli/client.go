package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/client"
)

const (
	endpointVariable = "ROOTCAST_ENDPOINT"
	tokenVariable    = "ROOTCAST_TOKEN"
	sessionVariable  = "ROOTCAST_SESSION"

	defaultTimeout = 10 * time.Second
	// tokenCheckTimeout bounds limitSuppliedToken, which also runs after --timeout has passed.
	tokenCheckTimeout = 2 * time.Second
	// defaultWaitTimeout applies to the commands that wait for other processes.
	defaultWaitTimeout = 5 * time.Minute
)

// clientFlags holds the flags that every client command has.
type clientFlags struct {
	command     *cobra.Command
	endpoints   []string
	token       string
	sessionPath string
	timeout     time.Duration
	isJSON      bool
	// hasNoDeadline makes runInSession ignore timeout.
	hasNoDeadline bool
	// namedToken is the newest lease or snapshot that the command names, if any. The session observes it.
	namedToken client.Token
}

func addClientFlags(command *cobra.Command, timeout time.Duration) *clientFlags {
	f := &clientFlags{command: command}
	flags := command.Flags()
	flags.StringSliceVar(&f.endpoints, "endpoint", nil,
		"`path` of a broker's socket; separate fallbacks with commas (default $"+endpointVariable+")")
	flags.StringVar(&f.token, "token", "", "read snapshots at least as new as this `token` (also $"+tokenVariable+")")
	flags.StringVar(&f.sessionPath, "session", "", "`file` that keeps the session between invocations (default $"+sessionVariable+")")
	flags.DurationVar(&f.timeout, "timeout", timeout, "how long to wait and retry")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON")
	return f
}

// describeUnlimitedWait corrects the help of a command whose default timeout does not end its wait.
func (f *clientFlags) describeUnlimitedWait() {
	flag := f.command.Flags().Lookup("timeout")
	flag.DefValue, flag.Usage = "0s", flag.Usage+" (default no limit)" // pflag prints no zero default.
}

func (f *clientFlags) resolveEndpoints() ([]string, error) {
	if f.command.Flags().Changed("endpoint") {
		return f.endpoints, nil
	}
	if value := os.Getenv(endpointVariable); value != "" {
		return strings.Split(value, ","), nil
	}
	return nil, fmt.Errorf("no endpoint: set --endpoint or %s to the path of a broker's socket", endpointVariable)
}

// buildEnvironment returns the environment of a program that uses the command's endpoints.
func (f *clientFlags) buildEnvironment() []string {
	if !f.command.Flags().Changed("endpoint") {
		return os.Environ()
	}
	return append(os.Environ(), endpointVariable+"="+strings.Join(f.endpoints, ","))
}

// resolveToken returns the newer of the flag's and the environment's tokens, or zero.
func (f *clientFlags) resolveToken() (token client.Token, err error) {
	if text, isSet := os.LookupEnv(tokenVariable); isSet {
		if token, err = parseTokenSetting(tokenVariable, text); err != nil {
			return token, err
		}
	}
	if !f.command.Flags().Changed("token") {
		return token, nil
	}
	flagToken, err := parseTokenSetting("--token", f.token)
	if err != nil {
		return token, err
	}
	return token.Merge(flagToken)
}

// parseTokenSetting rejects an empty token, which is what a failed $(rootcast put ...) leaves.
func parseTokenSetting(name, text string) (client.Token, error) {
	text = strings.TrimSpace(text)
	if text == "" {
		return client.Token{}, fmt.Errorf("%s is set but empty: expected a token", name)
	}
	token, err := client.ParseToken(text)
	if err != nil {
		return token, fmt.Errorf("%s: %w", name, err)
	}
	return token, nil
}

// openSessionFile returns nil if no session file is set.
func (f *clientFlags) openSessionFile(ctx context.Context) (*sessionFile, error) {
	name, path := "--session", f.sessionPath
	if !f.command.Flags().Changed("session") {
		var isSet bool
		path, isSet = os.LookupEnv(sessionVariable)
		if !isSet {
			return nil, nil
		}
		name = sessionVariable
	}
	if path == "" {
		return nil, fmt.Errorf("%s is set but empty: expected the path of a session file", name)
	}
	return loadSessionFile(ctx, path)
}

// invocation is the connection and the session of one client command.
type invocation struct {
	client  *client.Client
	session *client.Session
	file    *sessionFile // nil without a session file
	// suppliedToken is the token of the flags and the environment, until the store is known to have reached it.
	suppliedToken client.Token
}

// saveSession merges the session into its file, if it has one.
func (i *invocation) saveSession(ctx context.Context) error {
	if i.file == nil {
		return nil
	}
	state := i.session.State()
	if state.Token == i.suppliedToken && state.Token.Version > i.file.state.Token.Version {
		state.Token = i.limitSuppliedToken(ctx)
	}
	return i.file.save(ctx, state)
}

// limitSuppliedToken returns the store's latest token if suppliedToken is beyond it: in the session file, a mistyped
// token would block every later read. Otherwise, or if the store does not answer, it returns suppliedToken.
func (i *invocation) limitSuppliedToken(ctx context.Context) client.Token {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tokenCheckTimeout)
	defer cancel()
	token, probe := i.suppliedToken, i.client.NewSession()
	// The broker alone can confirm a valid token, unless it is behind.
	for _, freshness := range []client.ReadOption{client.Eventual(), client.Latest()} {
		if _, err := probe.GetMany(ctx, nil, freshness); err != nil || probe.Token().Store != token.Store {
			return token
		}
		if probe.Token().Version >= token.Version {
			i.suppliedToken = client.Token{}
			return token
		}
	}
	return probe.Token()
}

// runInSession connects, runs action under the timeout, and saves the session even if action failed.
func (f *clientFlags) runInSession(action func(ctx context.Context, current *invocation) error) error {
	if err := validateTimeout(f.timeout); err != nil {
		return err
	}
	token, err := f.resolveToken()
	if err != nil {
		return err
	}
	if token, err = token.Merge(f.namedToken); err != nil {
		return err
	}
	endpoints, err := f.resolveEndpoints()
	if err != nil {
		return err
	}
	ctx := f.command.Context()
	if !f.hasNoDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.timeout)
		defer cancel()
	}
	current := &invocation{suppliedToken: token}
	current.file, err = f.openSessionFile(ctx)
	if err != nil {
		return err
	}
	current.client, err = f.dialEndpoints(ctx, endpoints)
	if err != nil {
		return err
	}
	defer current.client.Close()
	current.session = current.client.NewSession()
	if current.file != nil {
		if err := current.session.Restore(current.file.state); err != nil {
			return fmt.Errorf("session file %q: %w", current.file.path, err)
		}
	}
	if !token.IsZero() {
		if err := current.session.Observe(token); err != nil {
			return err
		}
	}
	actionErr := action(ctx, current)
	saveErr := current.saveSession(ctx)
	if actionErr != nil && saveErr != nil {
		// Not wrapped: the exit status describes the action, and a retryable one would make a script repeat it.
		return fmt.Errorf("%w; the session was not saved: %s", actionErr, saveErr.Error())
	}
	return cmp.Or(actionErr, describeLateFailure(current.session.Token(), "the session was not saved", saveErr))
}

// dialEndpoints reports a long wait that has no deadline, since a mistyped endpoint looks like a broker that is restarting.
func (f *clientFlags) dialEndpoints(ctx context.Context, endpoints []string) (*client.Client, error) {
	if f.hasNoDeadline {
		limited, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		connection, err := client.Dial(limited, endpoints...)
		if !client.IsRetryable(err) || ctx.Err() != nil {
			return connection, err
		}
		f.command.PrintErrf("rootcast: still waiting for a broker after %s: %v\n", f.timeout, err)
	}
	return client.Dial(ctx, endpoints...)
}

// queryInSession is runInSession for an action with a result. Printing the result after it
// returns ensures that whoever sees the output also finds the session file up to date.
func queryInSession[Result any](
	flags *clientFlags, query func(ctx context.Context, current *invocation) (Result, error),
) (result Result, err error) {
	err = flags.runInSession(func(ctx context.Context, current *invocation) (err error) {
		result, err = query(ctx, current)
		return err
	})
	return result, err
}

// streamInSession prints the elements of a stream, each after the session was saved.
// The default timeout bounds only the connection, and an explicit one the whole stream.
func streamInSession[Element any](
	flags *clientFlags, open func(context.Context, *client.Session) iter.Seq2[Element, error],
	printElement func(Element) (shouldContinue bool, err error),
) error {
	return flags.runInSession(func(ctx context.Context, current *invocation) error {
		if !flags.command.Flags().Changed("timeout") {
			ctx = flags.command.Context()
		}
		for element, err := range open(ctx, current.session) {
			if errors.Is(err, context.DeadlineExceeded) {
				return fmt.Errorf("--timeout %s passed while waiting for a change: %w", flags.timeout, err)
			}
			if err != nil {
				return err
			}
			if err := current.saveSession(ctx); err != nil {
				return err
			}
			if shouldContinue, err := printElement(element); err != nil || !shouldContinue {
				return err
			}
		}
		return nil
	})
}
