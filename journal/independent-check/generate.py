import random,sys,json
def gen(seed):
    r=random.Random(seed);c=r.choice
    sites=c([1,2,2,3,3,4]);sw=sites*c([2,3,4,5]);racks=sw*c([1,2]);rps=c([1,2,2]);D=c([20,30,40])
    t=dict(sites=sites,reflectors_per_site=rps,switches=sw,racks=racks,links_per_rack=c([[2,4],[2,4],[1,4],[2,2]]),segments=c([3,20,60]),vms=c([200,600]),segment_size_zipf=c([0,.8,1.2]),site_affinity=c([.5,.8,1]),unmanaged_vms=c([0,.5,.5,1]),site_rtt=c(['0s','20ms','20ms','50ms','80ms']),address_timeout=c(['300s','300s','5s','10s']))
    t['import']=c(['local','local','all'])
    l=dict(duration=f'{D}s',moves_per_second=c([20,60]),move_zipf=c([0,.8,1.2]),cross_site_moves=c([.1,.5]),racing_moves=c([.05,.3]),churn_per_second=c([0,3]),unicast_pps=50,broadcast_pps=10)
    def node(roles):
        role=c(roles);x=dict(role=role);k=r.random()
        if role=='switch' and k<.5: x.update(rack=r.randrange(2)); x.update(c([dict(df=True),dict(count=1),{}]))
        elif k<.75: x.update(site=r.randrange(sites)); x.update(c([dict(count=1),{}]))
        elif k<.9 or role!='reflector': x.update(count=min(c([1,2]),sites*rps))
        return x
    fs=[]
    for _ in range(r.randint(2,6)):
        a=c('link_down link_blackhole kill kill kill pause partition partition partition impair clock_skew drain evacuate'.split())
        f=dict(at=f'{r.randrange(1,D-3)}s',action=a)
        if r.random()<.9: f['for']=c(['200ms','1s','2s','3s','5s','8s','12s','15s'])
        all3=['switch','switch','reflector','reflector','any']
        if a.startswith('link'): f['target']=dict(role='link',rack=r.randrange(2),**c([dict(df=True),dict(count=1),{}]))
        elif a=='drain': f['target']=node(['switch'])
        elif a=='evacuate': f['target']=dict(role='rack',index=r.randrange(2)); f['moves_per_second']=c([20,200])
        else: f['target']=node(all3)
        if a=='link_blackhole': f['direction']=c(['both','to_rack','to_switch'])
        if a=='kill': f['disk']=c(['keep','old','empty'])
        if a=='clock_skew': f['offset']=c(['1h','-1h','-2s','500ms'])
        if a=='impair': f.update(delay=c(['0s','5ms','20ms','50ms']),jitter=c(['0s','5ms','20ms']),loss=c([0,.01,.02,.05,.1]),reorder=c([0,.1]))
        if a=='partition':
            f.update(plane=c(['all','all','control','data']),one_way=r.random()<.3)
            if r.random()<.4: f['from']=node(all3)
        if 'for' in f and r.random()<.25: f.update(repeat=3,every=c(['2s','4s','8s']))
        fs.append(f)
    return f'seed: {seed}\ntopology: {json.dumps(t)}\nload: {json.dumps(l)}\nfaults:\n'+''.join(f'  - {json.dumps(f)}\n' for f in fs)
print(gen(int(sys.argv[1])),end="")
