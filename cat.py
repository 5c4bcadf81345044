import sys,re,subprocess,collections
o=subprocess.run(['perf','report','-i',sys.argv[1],'--sort','sym'],capture_output=True,text=True).stdout
R=[('idle','safe_halt'),('smaps','smaps'),('kernel',r'\[k\]'),('model','fearless|relay_model|relay_kernels|libm'),('alloc','mi_|alloc::raw_vec|rust_.*alloc'),('mem','memmove|memset|memcmp|spec_extend'),('tokio','tokio|mio::'),('curve','25519|sha2|sha512|aws_lc|sha256'),('cipher','ring|snow'),('blake','blake3'),('serde','serde|postcard'),('libp2p','libp2p|multistream|multiaddr|futures'),('net','relay_net'),('lab','relay_lab'),('client','protocol::(client|routing)'),('member','protocol::(member|placement)'),('proto','relay_protocol'),('hash','hashbrown|hash::map'),('btree','btree'),('clock','clock_|time::|sleep|epoll')]
c=collections.Counter()
for l in o.splitlines():
    m=re.match(r'\s+([\d.]+)%(.*)',l)
    if m: c[next((n for n,r in R if re.search(r,m[2])),'rest')]+=float(m[1])
t=sum(c.values())-c['idle']; print(' '.join(f'{k} {100*v/t:.1f}' for k,v in c.most_common()))
