package daemon

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"

	connectcors "connectrpc.com/cors"
	"github.com/rs/cors"
)

// An origin is written into headers as it is, so it may hold nothing that means something there.
var originPattern = regexp.MustCompile(`^https?://([a-z0-9._-]+|\[[0-9a-f:.]+\])(:[0-9]{1,5})?$`)

// Origin writes the URL of a site as a browser does: a scheme, a host, and a
// port unless that is the scheme's usual one.
func Origin(url string) (string, error) {
	origin := strings.TrimSuffix(strings.ToLower(url), "/")
	if !originPattern.MatchString(origin) {
		return "", fmt.Errorf("%q is not the URL of a site; write each as https://host or http://host:port, with no path", url)
	}
	if strings.HasPrefix(origin, "https:") {
		return strings.TrimSuffix(origin, ":443"), nil
	}
	return strings.TrimSuffix(origin, ":80"), nil
}

func (c Public) allowedOrigins() (origins []string, err error) {
	for _, origin := range c.Origins {
		if origin != "*" {
			origin, err = Origin(origin)
			if err != nil {
				return nil, BadKey("origins", "%v", err)
			}
		}
		origins = append(origins, origin)
	}
	return origins, nil
}

// chainHeader is api.ChainHeader, in which a page names its chain.
const chainHeader = "Kestrel-Chain"

// preflightSeconds is how long a browser may remember that a call is allowed. Chromium takes no more.
const preflightSeconds = 7200

// allowOrigins tells browsers that the pages of some sites may make calls. Every
// call is a POST, so they get no leave to read the metrics or the explorer.
func allowOrigins(origins []string, next http.Handler) http.Handler {
	if len(origins) == 0 {
		return next // the library would take an empty list to mean every site
	}
	return cors.New(cors.Options{
		AllowedOrigins: origins, AllowedMethods: []string{http.MethodPost}, MaxAge: preflightSeconds,
		AllowedHeaders: append(connectcors.AllowedHeaders(), chainHeader), ExposedHeaders: connectcors.ExposedHeaders(),
	}).Handler(next)
}
