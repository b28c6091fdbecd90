package gateway

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// metrics are what GET /metrics tells. No label has a key or an identity, so their number is bounded.
type metrics struct {
	registry      *prometheus.Registry
	requests      *prometheus.HistogramVec
	pending, held prometheus.Gauge
	taken, failed prometheus.Counter
	died          prometheus.Counter
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	own := promauto.With(prometheus.WrapRegistererWithPrefix("lanternet_gateway_", registry))
	return &metrics{
		registry: registry,
		requests: own.NewHistogramVec(prometheus.HistogramOpts{
			Name: "request_seconds", Help: "Time to answer a call.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 14),
		}, []string{"call", "code"}),
		pending: own.NewGauge(prometheus.GaugeOpts{
			Name: "pending_messages", Help: "Signed messages that have no outcome yet.",
		}),
		held: own.NewGauge(prometheus.GaugeOpts{
			Name: "held_letters", Help: "Messages that the gateway has read, and the program has yet to take.",
		}),
		taken: own.NewCounter(prometheus.CounterOpts{
			Name: "taken_letters_total", Help: "Messages that the program has taken.",
		}),
		died: own.NewCounter(prometheus.CounterOpts{
			Name: "dead_letters_total", Help: "Messages that have gone to the dead list.",
		}),
		failed: own.NewCounter(prometheus.CounterOpts{
			Name: "failed_offers_total", Help: "Times that the program was offered a message, and did not take it.",
		}),
	}
}

func (m *metrics) timed(call string, serve http.HandlerFunc) http.Handler {
	return promhttp.InstrumentHandlerDuration(m.requests.MustCurryWith(prometheus.Labels{"call": call}), serve)
}

func (m *metrics) countTaken(letters int) {
	m.taken.Add(float64(letters))
	m.held.Sub(float64(letters))
}

func (g *Gateway) serveMetrics(w http.ResponseWriter, r *http.Request) error {
	promhttp.HandlerFor(g.metrics.registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	return nil
}
