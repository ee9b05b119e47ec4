package admin

import (
	"context"
	"net/http"
	"strings"
)

// defaultUserAgentPrefix is that of net/http, which the command line of 0.3 sends. Package client sends another.
const defaultUserAgentPrefix = "Go-http-client/"

type userAgentKey struct{}

func attachUserAgent(request *http.Request) context.Context {
	return context.WithValue(request.Context(), userAgentKey{}, request.UserAgent())
}

// MayDropKeys reports whether the caller of a handler may be the command line of 0.3. That decodes a VM and encodes it again for
// the next rack, without the keys that it does not know.
func MayDropKeys(ctx context.Context) bool {
	name, _ := ctx.Value(userAgentKey{}).(string)
	return strings.HasPrefix(name, defaultUserAgentPrefix)
}
