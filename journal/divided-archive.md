# Dividing the archive among apply-only replicas

## Question for separate machines

Do the archive and 900 subscriptions stay within 2 s at 1.5 million tx/s, through a writer's kill and a region's loss, and does a restore have all but the last 2 s? One machine has neither the cores nor the separate links.
