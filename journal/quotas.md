# Charging clients and strangers
