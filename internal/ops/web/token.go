package web

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"net/http"
	"strings"

	"bilvane.example/evpn/internal/config"
)

const minTokenLength = 16

// ReadToken returns the contents of the file at path, without surrounding white space.
func ReadToken(path string) (string, error) {
	data, err := config.ReadInputFile(path)
	token := strings.TrimSpace(string(data))
	if err == nil && len(token) < minTokenLength {
		err = fmt.Errorf("%s has a token of %d bytes, expected at least %d", path, len(token), minTokenLength)
	}
	if err == nil && strings.ContainsAny(token, "\ufeff\x00") {
		err = fmt.Errorf("%s has a byte order mark or a zero byte, expected UTF-8 without either", path)
	}
	return token, err
}

// requireToken accepts token as a bearer token, or as the password of any user, which a browser can send.
func requireToken(token string, next http.Handler) http.Handler {
	expected := sha256.Sum256([]byte(token))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		presented, isBearer := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
		if !isBearer {
			_, presented, _ = request.BasicAuth()
		}
		if digest := sha256.Sum256([]byte(presented)); subtle.ConstantTimeCompare(digest[:], expected[:]) != 1 {
			writer.Header().Set("WWW-Authenticate", `Basic realm="evpn"`)
			http.Error(writer, "expected the token of --token-file, as a bearer token or a password", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
