# Order without a poll for each message
