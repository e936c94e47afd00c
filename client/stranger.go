package client

import (
	"context"
	"fmt"
	"strings"
	"unicode"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Anyone can run a watcher or a provider, and what it gives as an error is shown to the user.
// With a line break or a terminal's escape code, it could write that user a receipt of its own.

// fromStranger reads answers of at most a size, for a limited time, and keeps each error to one short, plain line.
func fromStranger(maxAnswer int) connect.ClientOption {
	tame := func(call connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, onlyTryPatience)
			defer cancel()
			answer, err := call(ctx, request)
			if err != nil {
				return nil, strangersError{err}
			}
			return answer, nil
		}
	}
	return connect.WithClientOptions(connect.WithReadMaxBytes(maxAnswer), connect.WithInterceptors(connect.UnaryInterceptorFunc(tame)))
}

type strangersError struct{ cause error }

func (e strangersError) Unwrap() error { return e.cause }

func (e strangersError) Error() string { return fmt.Sprintf("%.300s", plainLine(e.cause.Error())) }

func plainLine(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }), " ")
}

// tameTexts makes a plain line of each text in a message, however deep it lies.
func tameTexts(message proto.Message) {
	m := message.ProtoReflect()
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		m.Set(field, tamed(value))
		return true
	})
}

func tamed(value protoreflect.Value) protoreflect.Value {
	switch v := value.Interface().(type) {
	case string:
		return protoreflect.ValueOfString(fmt.Sprintf("%.1000s", plainLine(v)))
	case protoreflect.Message:
		tameTexts(v.Interface())
	case protoreflect.List:
		for i := range v.Len() {
			v.Set(i, tamed(v.Get(i)))
		}
	case protoreflect.Map:
		v.Range(func(key protoreflect.MapKey, item protoreflect.Value) bool {
			v.Set(key, tamed(item))
			return true
		})
	}
	return value
}
