# Attacking quotes, orders and verdicts

Someone who had written none of it attacked the money, with every provider and watcher but one.
