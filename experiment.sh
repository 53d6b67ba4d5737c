#!/bin/bash
# One turn of each variant: a lone write's ms, and thousands a second with 384 and 4,096 in flight.
for variant in K_SERIAL=1 K_SERIAL=0 K_SKIP=1 "K_SKIP=1 K_HOLD=3" K_HOLD=3 K_NONOTE=1 K_BUSY=1000 "K_BUSY=3000 K_SPACING=300" K_NEAR=1000000 K_NEAR=0; do
  echo "$variant: $(env $variant target/release/kedge-lab compare --runs 1 --seconds 2 --only kedge5.put_one,kedge5.put,kedge5.put_4k 2>&1 | awk '/^kedge5/{printf "%s %s/s %sms; ", substr($1,8), $2, $4}')"
done
