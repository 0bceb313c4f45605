# Compression

## Question

The link limits a push, so a compression ratio of R could divide its time by up to R. Compression is not built. This
entry records what it would gain and cost.

## Measurement

`zstd -bLEVEL -BBLOCK_SIZE -i1 FILE` with zstd 1.5.4, one thread, one run each, on an AMD EPYC whose cores were all busy
with other work. Ratios are exact; speeds are pessimistic. Blocks are independent: 16 KiB is one chunk, and 1 MiB is one
frame. Each cell is the ratio, then the compression and decompression speeds in MB/s of uncompressed data.

| File | Bytes | Level 1, 16 KiB | Level 3, 1 MiB | Level 9, 1 MiB |
| --- | --- | --- | --- | --- |
| FASTA, `chr2R.fa` | 21,569,650 | 2.99; 94; 246 | 3.03; 99; 396 | 3.21; 17; 397 |
| FASTA, `NC_008253.fna` | 5,009,545 | 3.09; 114; 286 | 3.14; 114; 432 | 3.30; 17; 416 |
| GTF, `refseq.hg38.gtf` | 36,674 | 13.2; 500; 1,171 | 14.9; 575; 1,542 | 17.3; 120; 1,916 |
| GFF, `augustus.hints.gff` | 1,336,497 | 5.35; 185; 548 | 5.31; 157; 664 | 6.29; 40; 797 |
| VCF, `1kg.vcf` | 7,278,043 | 6.83; 208; 536 | 7.92; 273; 743 | 9.78; 50; 1,095 |
| Gzipped VCF, `1kg.vcf.gz` | 825,347 | 1.00; 669; 24,603 | 1.00; 341; 41,090 | 1.00; 78; 36,315 |
| Bowtie index, `e_coli.1.ebwt` | 1,476,941 | 1.03; 219; 852 | 1.03; 256; 1,103 | 1.03; 89; 1,123 |
| Bowtie index, `e_coli.2.ebwt` | 617,372 | 1.20; 250; 795 | 1.20; 279; 1,067 | 1.20; 79; 1,055 |
| Bowtie 2 index, `lambda_virus.1.bt2` | 4,210,730 | 33.2; 703; 1,684 | 37.4; 1,058; 1,957 | 37.4; 133; 1,996 |

The last row is not typical: that index is far larger than the phage genome that it describes. The GTF sample is small.

## Conclusions

- Plain text gains a factor of 3 to 15. Gzipped files and the bacterial index gain little or nothing. A dataset of one
  quarter FASTA and three quarters incompressible indexes would shrink by 17% (calculated).
- Compressing each chunk at level 1 loses at most 14% of the ratio of whole frames at level 3, and keeps chunks reusable.
  That is the design to build.
- Filling 1 Gbit/s with compressed FASTA takes 375 MB/s of input: about 4 cores at the sender and 1.5 at each receiver
  at these speeds. Decompression alone costs up to 4 s/GB, against a goal of 0.8 s/GB for all of a leaf's work.

## Data

| Debian 12 package | Files | Origin |
| --- | --- | --- |
| augustus-doc 3.5.0 | `chr2R.fa`, `refseq.hg38.gtf`, `augustus.hints.gff` | The AUGUSTUS authors' tutorials: *D. melanogaster* sequence, and NCBI RefSeq annotation |
| bowtie-examples 1.3.1 | `NC_008253.fna`, `e_coli.*.ebwt` | The Bowtie authors' examples: *E. coli* 536 from NCBI RefSeq |
| bowtie2-examples 2.5.0 | `lambda_virus.1.bt2` | The Bowtie 2 authors' examples |
| python-pyvcf-examples 0.6.8 | `1kg.vcf` | PyVCF's test data, from the 1000 Genomes Project |
