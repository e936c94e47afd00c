package signer

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// ErrCommand is in every error of a Command's signing. No error quotes the command or its output, since either may hold a secret.
var ErrCommand = errors.New("the signer command")

// Command is a crypto.Signer that runs a program for each signature, and verifies what that prints.
type Command struct {
	Key     chain.Key
	Line    string // It is run by /bin/sh.
	Timeout time.Duration
	Stderr  io.Writer
	// Interrupt, once it is closed, ends the program. It stands for the context that crypto.Signer lacks.
	Interrupt <-chan struct{}
}

// Public implements crypto.Signer.
func (c Command) Public() crypto.PublicKey { return ed25519.PublicKey(c.Key[:]) }

// Sign implements crypto.Signer.
func (c Command) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	printed, err := c.run(message)
	if err != nil {
		return nil, fmt.Errorf("%w %w", ErrCommand, err)
	}
	signature := decode(printed)
	switch {
	case signature == nil:
		return nil, fmt.Errorf("%w printed %d bytes that are no Ed25519 signature; it must print only that, as 64 bytes, in hexadecimal or in base64",
			ErrCommand, len(printed))
	case !ed25519.Verify(c.Key[:], message, signature):
		return nil, fmt.Errorf("%w made a signature that does not hold for %s; it has another key, or does not sign its standard input with plain Ed25519, unhashed",
			ErrCommand, c.Key)
	}
	return signature, nil
}

// mostOutput is far more than any form of a signature takes.
const mostOutput = 4096

// run returns what the program prints. Its errors go on from the words "the signer command".
func (c Command) run(message []byte) ([]byte, error) {
	input, err := unnamedFile(message)
	if err != nil {
		return nil, fmt.Errorf("was not run, since its input could not be written: %w", err)
	}
	defer input.Close()
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	go func() {
		select {
		case <-ctx.Done():
		case <-c.Interrupt:
			cancel(errors.New("was interrupted"))
		case <-time.After(c.Timeout):
			cancel(fmt.Errorf("gave no signature within %s, and was ended; if it needs longer, raise --signer-timeout", c.Timeout))
		}
	}()
	out := &boundedOutput{overflow: func() { cancel(errors.New("printed far more than a signature, and was ended")) }}
	program := exec.CommandContext(ctx, "/bin/sh", "-c", c.Line)
	program.Stdin, program.Stdout, program.Stderr = input, out, c.Stderr
	program.WaitDelay = time.Second // An agent that it has started may keep its output open.
	// A group of its own lets all that it starts be ended with it. But it could then not ask for a PIN at a terminal.
	if terminal, err := os.Open("/dev/tty"); err != nil {
		program.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		program.Cancel = func() error { return syscall.Kill(-program.Process.Pid, syscall.SIGKILL) }
	} else {
		defer terminal.Close()
		restore := saveTerminal(terminal)
		program.Cancel = func() error { return killTree(program.Process.Pid) }
		defer func() {
			if ctx.Err() != nil { // A program that was ended as it asked for a PIN has left the echo off.
				restore()
			}
		}()
	}
	err = program.Run()
	switch {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case err != nil && !errors.Is(err, exec.ErrWaitDelay):
		// The error is not wrapped, or its exit code would become kestrel's, in which 3 means that a payment has been made.
		return nil, errors.New("failed: " + err.Error())
	}
	return out.data, nil
}

// unnamedFile returns a file that holds some data. A pipe would not do, since OpenSSL must know the size of what it signs.
func unnamedFile(data []byte) (*os.File, error) {
	file, err := os.CreateTemp("", "kestrel-message")
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt(data, 0)
	if err = errors.Join(err, os.Remove(file.Name())); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

type boundedOutput struct {
	data     []byte
	overflow func()
}

func (o *boundedOutput) Write(p []byte) (int, error) {
	if len(o.data)+len(p) > mostOutput {
		o.overflow()
		return 0, io.ErrShortWrite
	}
	o.data = append(o.data, p...)
	return len(p), nil
}

// decode returns nil unless the output is one signature. The three forms differ in length, so none can be taken for another.
func decode(printed []byte) []byte {
	if len(printed) == ed25519.SignatureSize {
		return printed
	}
	text := string(bytes.Join(bytes.Fields(printed), nil)) // base64 and xxd break their lines.
	if signature, err := hex.DecodeString(text); err == nil && len(signature) == ed25519.SignatureSize {
		return signature
	}
	if signature, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "=")); err == nil && len(signature) == ed25519.SignatureSize {
		return signature
	}
	return nil
}
