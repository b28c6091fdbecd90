# From the repository's root: docker build -f deploy/Dockerfile -t lanternet .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags='-s -w' -o /lanternet ./cmd/lanternet && mkdir /data

FROM scratch
COPY --from=build /lanternet /lanternet
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
# The node's directory is then /data/lanternet/node.
ENV XDG_DATA_HOME=/data
VOLUME /data
EXPOSE 7420 7421
ENTRYPOINT ["/lanternet"]
CMD ["node"]
