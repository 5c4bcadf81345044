# The verified main job's pace

## The question

Verified, the main job's slowest sessions have routes across regions for most of their time. **Why do they leave home, and where do witnesses and spares take what hops need?**
A third of the job has only one or two rigs a block in a region, and so crosses regions for other reasons. The whole job needs about 80 cores as processes, and over an hour as a simulation. So it runs on machines.
