# A lab test failed now and then for a taken port

`a_machine_with_another_workload_ends_the_run_everywhere` failed once in a full run: port 7000 was in use.
Its servers listen on every address, on ports that follow from its random subnet. Subnet 200 gave 7000, with which every other lab claims its subnet, and a few more gave the labs' and the witness's servers' ports.
Its ports now end below 7000. Nothing else in the test changed.
